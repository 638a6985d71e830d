# On the BGP fabric, a dead or paused process kept the best routes

**Found by** a model tester of the core.

**Symptom.** Without etcd, a killed or paused owner's pings, fragments and large replies were lost without end. After the removal of a slice whose
replica's process was dead, hosts with a stale map lost first packets. If a larger slice got its prefix, that part got no replies.

**Cause.** BIRD kept announcing the routes. Only a takeover outranked them, which needs etcd, and nothing outranks the route of a removed slice.

**Fix.** A shard has the router's `route-watchdog` child. It withdraws the routes when the process ends. After a pause of 600 ms it only gives them the worst
metric, because the XDP program may be the last that translates. After 10 s, the default lease, it withdraws them.

**What remains.** Packets that need the worker are lost until then.

**Test.** `test_routes_of_a_paused_or_dead_process_do_not_win_without_etcd`.
