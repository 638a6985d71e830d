# Planned changes on the BGP fabric left a slice without a working route

**Found by** model testers of failover, of hosts and of recorded traffic.

**Symptom.** Established flows lost packets in a failback with slow BGP updates, and on SIGTERM in a cluster of two shards.

**Cause.** A former replica relayed packets for `bgp.route_propagation`, but withdrew its route at once, so the fabric had none if both
replicas changed. A shard that could not evacuate stopped translating before it withdrew its routes.

**Fix.** A route outlasts its announcement by `bgp.route_propagation`, at the worst MED. A shard that shuts down withdraws its routes
first, and serves for that long.

**Cost.** A graceful shutdown on the BGP fabric takes `bgp.route_propagation` longer.

**Not fixed.** A dead process's XDP program still queues the replies that need fragmentation for its worker, until the takeover. The
program would have to tunnel them to the buddy, whose address it does not have, and they do not fit into the tunnel.

**Tests.** `test_former_replicas_keep_their_routes_until_the_new_ones_have_propagated` and
`test_terminated_shard_serves_until_its_withdrawal_has_propagated`. `test_paused_process_loses_no_reply_above_the_tunnel_mtu` is expected to fail.
