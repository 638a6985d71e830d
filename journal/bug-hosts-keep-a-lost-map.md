# Hosts kept a map that a restore had lost

**Found by** a model reviewer of the restore procedure. The procedure avoided it by stopping the hosts.

**Symptom.** After a backup was restored while hosts ran, they kept their higher map version behind a healthy status. That map can name
slices that no longer exist, and the hosts ignored the next versions.

**Cause.** A host accepted only higher versions.

**Fix.** A host that has been offered only lower versions for 3 s fetches that map, and uses its own until then. A mistake is harmless, because a
packet reaches its session under any version. Routers needed no change: they report the version of the shards that they have a link to.

A model tester of the operator's tools then lost every shard with etcd's data. The new cluster's map also had version 1, with another hash key.
Hosts kept the old one, so nine flows in ten needed a relay. They applied later deltas to it, and fetched one that did not apply without end.
Now an offer of version 0, from a server without a map, counts as a lower one. A delta with another hash key than its base is refused, and a client fetches the whole map after any refusal.

**What stays.** If placement is changed so quickly after the restore that the version reaches the hosts' within those 3 s, they keep their map.
So the procedure still restarts them. An offer has only a version, and comes from any shard, so that sequence looks like one shard that lags.
A fetch after each lower offer would make all hosts load the whole map at most placement changes. A fix needs the map's creation time in the stamp of each datagram.

**Tests.** `test_running_hosts_adopt_the_map_of_a_restored_backup`, `test_running_hosts_adopt_a_new_map_with_the_version_of_the_lost_one` and
`MapTransferTest.ClientWithTheMapOfALostClusterFetchesTheWholeMap`.
