# A shard that was cut from etcd missed a move

**Found by** model testers of failover and of the hosts.

**Symptom.** After `vm move`, such a shard sent the VM's replies to the old host for over 30 s.

**Cause.** Only etcd's watch told all shards of a move. The new host's hello went to one shard.

**Fix.** Once a shard has accepted an attachment, the host announces it to every slice of its map, and repeats that until each has acknowledged it.
A buddy relays it to the owner. An owner with a session of the VM logs the location and answers after the commit, so a takeover cannot lose it.

| Alternative | Why not |
|---|---|
| The old host tells the sender | It may be down, and it does not know of a `vm attach` elsewhere |
| Peers relay VM records, as they do tenants' | A move during an outage of etcd has no record |
| More periodic hellos | 20 VMs and 256 slices need 5,120 for one pass, for ever |

**Cost.** One datagram to each slice and one back for each attachment, also after an agent's restart, at up to 2,560 a second for each host.
A silent slice gets one a second for each unacknowledged attachment. Shards of 0.5.0 never acknowledge, so from the fourth pass on a host sends at most 160 a second.
The benchmarks' generator does not announce its VMs, which never move. [Limits of scale](limits-of-scale.md) has what remains of this cost.

**Tests.** `test_move_reaches_a_shard_that_is_cut_from_etcd`, `VmLocationTest.HostRepeatsALostAnnouncement`, `AttachmentAnnouncerTest.LimitsTheRateToSlicesThatNeverAcknowledge`.
