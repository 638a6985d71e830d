# A moved flow to port 53 stalled without a buddy

A model tester of the hosts found it. A resolver's socket moved with its VM and worked. After a later crash it passed nothing while its slice had no buddy.

## Cause

A DNS query carries a connection number instead of a tag. The import gave a long-lived exchange the counter 0, which means "no number", so each of its packets needed a barrier.
A short exchange kept its number, but a packet can carry only a number of its own attachment. Its first query after the move took a new one, which needs a commit.

## Fix

A session's tag is the low half of its number. The export now has that tag, and an imported exchange sends it in place of a number, as a TCP connection does after its SYN.
The entry keeps the old number for its notice. If the old host has sent a notice already, the export has no tag, and the next query takes a new number, because that notice may still arrive.

| Option | Why not |
|---|---|
| The first query after the move takes a new number | It stalls if the fault comes first |
| Import every exchange as a plain UDP flow | Its session would last for the UDP timeout after its last response |

## Limit

An exchange of at most ten queries is imported after the end of the old attachment. A query in the milliseconds before that takes a new number, so it needs a buddy during the move itself.

## Tests

`DnsTest.MovedFlowNeedsNoBuddy`. `DnsTest.ExchangeThatContinuesAfterAMoveEndsWithItsLastResponse` checks that the notice still works.

## Regression: a move from a host of 0.7.0

A model tester found that 23 of 40 continued exchanges kept their sessions for the UDP timeout. That release exports a tag with its lowest bit set, which differs from the session's for half of the numbers.
A packet with such a tag raises the session's number, so the notice ended nothing.

The import now drops a tag that is not the low half of the number, and the next query takes a new number, as in 0.7.0.
Correcting the tag was rejected: that release does not say whether it has sent a notice, which could then end the continued exchange.

`FlowImporterTest.DnsExchangeContinuesOnlyWithTheTagOfItsNumber` shows it.
