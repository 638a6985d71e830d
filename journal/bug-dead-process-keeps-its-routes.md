# On the BGP fabric, a dead or paused process kept the best routes

**Found by** a model tester of the core.

**Symptom.** Without etcd, a killed or paused owner's pings, fragments and large replies were lost without end. After the removal of a slice whose
replica's process was dead, hosts with a stale map lost first packets. If a larger slice got its prefix, that part got no replies.

**Cause.** BIRD kept announcing the routes. Only a takeover outranked them, which needs etcd, and nothing outranks the route of a removed slice.

**Fix.** A shard has the router's `route-watchdog` child. It withdraws the routes when the process ends. After a pause of 600 ms it only gives them the worst
metric, because the XDP program may be the last that translates. After 10 s, the default lease, it withdraws them.

**What remains.** Packets that need the worker are lost until then.

**Test.** `test_routes_of_a_paused_or_dead_process_do_not_win_without_etcd`.

## An attempt to recover those packets

A prototype stood in for the watchdog. It mapped the owner's worker queue, and 600 ms after the fault sent the unread replies to the fabric again from a raw socket. One run each, with 1,500 replies of
1,500 bytes, about 1 ms apart:

| Fault | Unread | Lost | Duplicated |
|---|---|---|---|
| Kill | 3 | 0 | 0 |
| Pause | 110 | 0 | 0 |
| Pause of 800 ms | 82 | 0 | 82 |
| Kill, and the fabric checks source addresses | 1 | 1 | 0 |

It was not kept. The replies arrive 600 ms late, after TCP's first retransmission. They leave with the server's source address, which a fabric with reverse-path checks drops, and without their age.
A paused worker owns the queue's read position, so it delivers them again. A fix needs a watchdog that tunnels them with the cluster key, and a position that it shares with the worker.
`test_paused_process_loses_no_reply_above_the_tunnel_mtu` is still expected to fail.
