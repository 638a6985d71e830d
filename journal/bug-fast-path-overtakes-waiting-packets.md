# The fast path overtook a flow's first packet and its SYN-ACK

**Found by** a model tester of the clients. With TCP Fast Open, the response often reached the VM before the SYN-ACK, and cost a retransmission
timeout of 200 ms. Later UDP datagrams overtook the first in 2% of flows.

**Cause.** The fast path began to translate a session at its commit, or when its SYN-ACK was tracked. The first packet was then still in the
worker's output, and the SYN-ACK still waited for the buddy.

**Fix.** Such a session stays with the worker until the poll after the one that has flushed those packets.

| Responses of 300 that overtook their SYN-ACK | Runs |
|---|---|
| Before | 177, 165 |
| After | 4, 2, 2 |

The last section has the rest. The gateway promises no order: a packet that is on its way to the worker when the hold ends can still be overtaken.

**Cost.** One more iteration of the worker after a commit that releases such packets. It was not measured.

**Tests.** `FastSliceTest.NoDatagramOvertakesTheFirstOneInTheWorkersOutput` and `NoReplyOvertakesAWaitingSynAck`.

## The first fix reset connections

A model tester of the clients sent requests of two segments to a server with SYN cookies, and 14 of 24,674 connections were reset with no fault.
The hold covered both directions. The VM's ACK and first segment went to the worker, the hold ended, and the second segment overtook them without a valid cookie.
A TCP session's hold now covers only replies. Test: `FastSliceTest.VmsAnswerToTheSynAckNeedsNoWorker`.

In a later capture, the responses that still overtook their SYN-ACK (4 of 12,000) came from the worker, so it had probably read them first.

## The rest reached the worker first

Of 3,000 responses, 15 overtook their SYN-ACK, although all left the server in order. One had done so before it left the border router, so no order within a shard can
prevent it. An opening session now holds a reply that acknowledges the SYN's data until the SYN-ACK arrives, for at most 20 ms. Three runs of 3,000 then had none.

**Cost.** If the other replica has delivered that SYN-ACK, the response waits for the 20 ms.

**Tests.** `FastOpenTest`.
