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

## The wait of 10 s

Two replicas without sessions also look like the first two to notice a hung peer, which would not learn a third shard's routes.
With a wait of 2 s, the slice moved within 3 s and the hung peer's test passed 3 of 3 runs. But that covers only a keepalive and a retry interval of 1 s, as in the local cluster, so it was not kept.

**Fix.** Evidence replaces the wait. Each shard reports how long ago its session changed, and how long ago its neighbor last sent data. If another shard's session is older than
this shard's loss and has received data since, the neighbor works, whatever its timers are. A hung neighbor has been silent for a hold time when the first session ends, and a crashed
one sends nothing afterwards. The 10 s remain for sessions that have just returned, and for keepalives that are further apart.

The time of the last data is only in `sock_diag`, so the check now needs the modules `inet_diag` and `tcp_diag`, which Debian's kernel loads on demand. It runs twice a second.
On the BGP fabric a report now changes at every probe, which costs each link in use ten small messages a second.

The first version failed 5 of 6 runs: the owner tried the other shards 300 ms after its loss, before their next keepalive, and then not again for a hold-down.
It now keeps a usable learner until that learner's report decides. That still failed 5 of 5: at the cluster's start all shards had lacked a session, and those attempts
blocked the candidates too. Only attempts of the current outage count now.

| Option | Why not |
|---|---|
| No wait if no process listens on port 179 | It covers a dead local daemon, but not a hung one or a session that the neighbor has disabled |
| Compare with the last check that saw the session | After a neighbor's crash, another shard's last keepalive can follow that check |

**Test.** `test_slice_leaves_two_replicas_without_bgp_sessions` was an expected failure. `test_crash_of_the_border_routers_daemon_moves_no_slice` and `BgpOutageTest` are new.
