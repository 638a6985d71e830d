# The uplink's probes missed some gateways

**Found by** a model tester of the deployment.

**Symptom.** With an IPv6 next hop, or with one silent gateway of a multipath route, part of the internet was unreachable and `status` was healthy.
After a change of the uplink's address, a working shard reported "no uplink" until a restart.

**Cause.** The prober read one `RTA_GATEWAY` of one lookup, and took its absence for a point-to-point link. Its raw socket kept the source address of its first `connect()`.

**Fix.** It asks for the whole table entry (`RTM_F_FIB_MATCH`), and pings each live next hop, by ICMPv6 for `RTA_VIA`. A shard with one silent gateway is impaired. A socket that has had no reply is replaced.

**Wrong guess.** `connect()` with `AF_UNSPEC` does reset the source address, but the raw socket then received no reply at all.

The first fix made such a shard unusable. A model tester failed one of two gateways that all shards shared, and a shard that then lost the
other one kept its slices, because its buddy ranked no better. A router needs only one gateway to answer.

**Test.** The first four tests of `test_uplink_probes.py`.
