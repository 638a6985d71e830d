# `tenant show` counted a deposed owner's sessions

**Found by** a model tester of the operator's commands. A shard that was cut from all but the operator made `tenant show` report 253 of 200 sessions, and `trace` predict a refusal.

**Cause.** The command added up every shard's answer, and that shard still took itself for the owner.

**Fix.** The answers have each slice's epoch. A shard that has reported an earlier one than another is asked again, without those slices.

**Rejected.** Counting only owners with a lease would leave the error for the lease's 10 s.

**Test.** `test_sessions_of_a_deposed_owner_are_counted_once`.
