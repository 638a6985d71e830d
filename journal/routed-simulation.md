# The routed data path in the simulator

`shardnat-sim --data-path routed` and `Options::is_routed` run the real `ShardWorker`, `fabric::Router` and `RoutedAgent` under the
faults and checks of the linked path. `SHARDNAT_SIM_ROUTED=1` runs any scenario that way.

## Model

- The XDP program of a shard or router is an actor that handles each datagram on arrival, with a bounded queue to each worker.
  `CrashNode()` is the loss of the machine. `KillProcess()` and `PauseNode()` leave the program running. A killed core is kept and not
  destroyed, because its destructors would clear the tables. A quarter of the seeds have XDP off.
- The internet picks a router by a hash of the address pair, among those with a route. A stopped router is left after 30 ms.
- Shards send plain packets straight to the servers. That path has no faults yet, and the product has no check of it.
- I first let a queue of 8 records overflow at any time. The final audit sends hundreds of packets in one instant and lost the same
  ones in each round, so now only a worker that does not run lets its queue fill.

## A shard's failure

`ShardFailureTest` sends each millisecond, retransmits nothing, and has the default timers and 100 us links. No packet is lost.

| Failure of the owner | Longest delay of an established flow, with XDP and without | Of a connect's packet |
|---|---|---|
| Machine | 6.9 ms, 6.8 ms | 42 ms, 42 ms |
| Process killed or paused | 0.5 ms, 6.8 ms | 66 ms, 42 ms |

With etcd down, flows carry on for 8.9 to 9.0 s of the 10 s lease, because each replica gives up a twentieth for clock drift.

## Defects that it found

Of the first 200 seeds 38 failed, 34 of them on a packet's age.

| Defect | Fix |
|---|---|
| The buddy relayed a router's copy to the dead owner, and a copy is never replayed. One connect failed for each millisecond of the stall | It relays a copy only to an owner that has shown activity since |
| A wait in a socket did not count as age, so a resumed shard without XDP translated packets that were seconds old | The kernel's receive timestamp. I considered the time of the last empty queue, but under lasting overload it makes every packet stale |
| My fix counted a host's wait twice, and lost packets in a 600 ms pause | The bound from the shard's clock takes the arrival time |
| A VM's packets in the fast path were no contact, so unanswered reachability queries ended a live session | After one missed query the worker gets the session's packets |
| A router took a restarted shard's progress for the previous process's, and did not replay its first packets | A worker reports no progress for its first `max_packet_age` |

## Exclusions that it had at first

Six kinds of violation were excused until their causes were fixed.

| Excused | Outcome |
|---|---|
| Time on the network does not count as age, and the network's duplicate is a packet of its own | Inherent without link state or a shared clock. `TransitChecker` and the guarantees state both |
| The fast path translated the copy of a refused datagram | Fixed: [refusal-counts.md](refusal-counts.md) |
| A buddy translated for a session that the owner was expiring | Fixed: [session-expiry.md](session-expiry.md) |
| A router that reached neither replica, or was paused, still attracted packets | Fixed: [path-health.md](path-health.md) |
