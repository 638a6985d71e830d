# A dead BGP session looked healthy

**Found by** a model tester of the hosts and routers. For shards it was a documented limit.

**Symptom.** After BIRD had crashed or hung on all routers, no reply passed and `status` was healthy. A shard of the BGP fabric without BIRD kept its slices, and its buddy relayed for as long.

**Cause.** A router inferred the session from the default route, which only a running BIRD removes. A shard did not look at all.

**Fix.** Both look for an established TCP connection of port 179 in the kernel's socket table, and have no uplink without one. A shard then hands over, unless [all have lost theirs](bug-shared-uplink-fault.md). A router requires it
once it has seen one, or if a BGP daemon has installed its route, so that static routes still work. Asking BIRD would tie the nodes to one daemon, and need access to its control socket.
A hung daemon's peer closes the connection after the hold time. The kernel then completes the peer's new handshakes, so sockets that no process has accepted do not count.

**Cost.** One read of `/proc/net/tcp` a second. A shard of the BGP fabric is not ready until its session is up.

**Not covered.** Any BGP session of the machine counts, and a session whose routes the peer filters looks healthy.

**Test.** `test_router_reports_the_failure_of_its_routing_daemon` and `test_shard_without_a_bgp_session_hands_over`.

## A hung neighbor

**Found by** a chance failure of `test_hang_of_the_border_routers_daemon_moves_no_slice`, which missed the report.

**Cause.** The local BIRD reconnected after 1 s, and the neighbor's kernel completed the handshake. That connection counted as a session.

**Fix.** It counts only once the neighbor has sent data, which the socket table shows as a nonzero delayed-ACK timeout. `sock_diag` has a byte count, but needs
two kernel modules. The test now demands the report while such a connection exists.

## The check slowed the prober

**Found by** a model tester of the core. With BIRD dead on both replicas, a slice was down for 21 s, not 10 s, and the prober used 30% of a CPU.

**Cause.** Only a success was cached. Each probe without a session read both socket tables, for about 100 ms, and `UplinkMonitor` counts its timeouts in probes.

**Fix.** A failure is cached for 1 s too. The tester's script then measured 11.4 s and 3%. A new session is noticed up to 1 s later. Test: `BgpSessionCheckTest`.

**Not fixed.** The wait of 10 s itself. Two replicas without sessions also look like the first two to notice a hung peer, which would not learn a third shard's routes.
With a wait of 2 s, the slice moved within 3 s and the hung peer's test passed 3 of 3 runs. But that covers only a keepalive and a retry interval of 1 s, as in the local cluster, so it was not kept.
`test_slice_leaves_two_replicas_without_bgp_sessions` is expected to fail.
