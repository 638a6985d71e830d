# A retry after an unanswered connect passed a deny rule

A model tester of the API found it. A client's connect from a fixed port timed out, and it opened a new socket on that port every 5 s.
70 s after a deny rule, an allocation and an address's drain, its connections still passed, from the shared or drained address.

## Cause

The owner ends a session for a SYN only if the host marks the tuple's previous connection as closed, and the host did so only after FINs or a RST.
A connect that times out sends neither. Each new SYN also postponed the notice for `timeouts.tcp_opening`, so the session never ended.
The mark was lost in the same way if the first SYN after a close was dropped, and the next one had another sequence number.

## Fix

A SYN with a new sequence number has the mark if the previous connect had no SYN-ACK, or if the VM's ACK of that was overdue.
The wire format is unchanged, so shards of 0.7.0 apply it too.

| Option | Why not |
|---|---|
| The owner ends the session for every higher number | A NAT in the VM can send a SYN on the tuple of an established connection, and a move renumbers a retransmitted SYN |
| Mark every SYN before the VM's first ACK | After a SYN-ACK the VM may have an established socket whose ACK is still queued |
| The owner checks only the rules and the address | A second admission beside the first, which would miss the rate limit |

## Cost

Each such retry is a new flow: it takes a token of the tenant's rate, and a port, as a retry from another port does.

## Tests

`UnansweredConnectTest` and `CloseRuleTest.NumbersEachConnectionAndSaysWhetherThePreviousOneHasClosed`, which had asserted the missing mark.
`model/close_notice.pml` already had a host that knows of the end of each connection, answered or not.
