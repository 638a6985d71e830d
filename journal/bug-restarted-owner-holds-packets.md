# An owner that restarted without etcd and its buddy held its worker's packets

**Found by** a model tester of second failures. 0.7.0 did too.

**Symptom.** With etcd and one machine down, the restart of a surviving owner lost every fragment and ICMP error of its slices without a buddy. After a drain, idle flows of other slices stalled too.

**Cause.** The new process has the lease of its predecessor, which XDP used. The worker waited for a confirmation of its own, and only a buddy translated without an owner.

**Fix.** Such an owner takes the buddy's path, which changes no session, after the same wait.

**Test.** `BuddyTranslationTest.OwnerThatRestartsWithoutItsBuddyAndTheStorePassesFragments`.
