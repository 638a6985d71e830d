# A watch that lost events went unnoticed

**Found by** a model reviewer of the assumptions about etcd, in its changelog. It was not reproduced with a real compaction.

**Symptom.** Before 3.4.31, a slow watch can lose events in a compaction. If later events arrived, the shard kept the old record until its next
listing. It gets a tenant's settings and the map from its peers too, so those were missed only if every shard lost the event.

**Cause.** The watcher compared only its last revision with etcd's.

**Fix.** Every revision has a write, so a revision without an event now schedules a listing.

**Cost.** In an etcd that has other users, their writes cause listings more often. They are paced as before.

**Test.** `ClientTest.WatchThatSkipsARevisionListsAgain`, in which a write outside the watched range stands for the lost event.
