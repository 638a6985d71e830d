# A removed slice held its packets without end

**Found by** model testers of placement and of recorded traffic.

**Symptom.** On the BGP fabric, after `shard drain` and `shard remove`, a quarter of long-lived UDP sockets got nothing through, while
`status` was healthy. Hosts with a stale map also lost first packets with routers, and on the BGP fabric if the shard of the map's
first slice was cut from etcd.

**Cause.** A former replica held the packets of a removed slice, and a replica with held packets is never destroyed. Only a destroyed
slice's packets were redirected, and only by a shard that had read the removal. The host kept the slice in its flow cache, where each
packet refreshed it.

**Fix.** A worker redirects the held and the arriving packets of a removed slice at once. On the BGP fabric it also redirects a host's
packet for any slice that it does not host, as a router does. A host evicts the cached flows of slices that a new map lacks.

Changing only the packet's slice, as before, was wrong in two more ways. A packet in the middle of a lookup would have ended that lookup
on a slice that is not its home. And if the chosen slice was the home, it sent the host no redirect. So the packet now gets a new header
that restarts the lookup and counts as a hop, which also bounds any loop.

**Cost.** On the BGP fabric, a packet for a slice whose replicas are both down takes at least two more hops before it is dropped.

**Tests.** `test_hosts_with_a_stale_map_lose_no_packet_after_a_removal`, `test_shard_that_has_not_seen_a_removal_redirects_its_packets`
and `test_host_forgets_the_flows_of_a_removed_slice`.
