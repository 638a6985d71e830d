# A restored store named a buddy that had dropped its table

**Found by** the simulator, in 2 of 11,200 seeds.

**Cause.** An owner replaced its buddy, but got no answer from etcd, and the new buddy never told it. The old buddy saw the write and destroyed its replica.
It then ignored the owner's segments. After a restore of etcd, the owner rewrote the old record, which named a replica without sessions for a few milliseconds.
The first guess, a regression of the newest change to takeovers, was wrong: no takeover took part.

**Fix.** A shard that its record does not name answers a segment with that record, as it already answered an offer.

**Test.** `ReplacedBuddyTest.TellsTheOwnerOfAReplacementThatTheStoreThenLoses`.
