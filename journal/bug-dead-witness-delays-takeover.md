# A dead witness delayed a takeover by 2 s

**Found by** a model tester of the core. The shards of one failure domain stopped 54 to 72 ms apart. In 2 of 12 such failures, four slices had no new owner
after 1.5 s, and pings and first packets were lost.

**Cause.** A witness answered that it heard the owner, just before its own link timed out, and then died. Its report counted for a whole lease.

**Fix.** That part of a report counts only while the link to the witness is up. Its knowledge of a later record still counts, because that stays true.

**Test.** `TakeoverTest.WitnessThatHasFailedSinceItHeardTheOwnerCausesNoDelay`.
