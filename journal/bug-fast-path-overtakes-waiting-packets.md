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

The rest was not traced. The gateway promises no order: a packet that is on its way to the worker when the hold ends can still be overtaken.

**Cost.** One more iteration of the worker after a commit that releases such packets. It was not measured.

**Tests.** `FastSliceTest.NoDatagramOvertakesTheFirstOneInTheWorkersOutput` and `NoReplyOvertakesAWaitingSynAck`.
