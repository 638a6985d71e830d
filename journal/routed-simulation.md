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

`RoutedFailoverTest` sends each millisecond, retransmits nothing, and has the default timers and 100 us links. No packet is lost.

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

## Exclusions

`sim/routed_exclusions.*` has them all. The seeds failed when each was found; any change of the source moves them.

| Excused | Seed | Possible fix |
|---|---|---|
| Time on the network, and a pause between a sender's clock reading and its send, do not count as age | 2, 9 | None without link state or a shared clock |
| The network's duplicate has its own bound on copies, and may count as a refusal again | 572, 956 | None without link state |
| The fast path translates the copy of a refused UDP datagram, once a later one has opened the session | 376 | Leave such a session to the worker for `max_packet_age` |
| Between its last activity report and the Delete, a buddy translates a datagram of an expired UDP session. Its replies are dropped | 94, 1193 | Stop the buddy's fast path for the session, and delete after the next report |
| A router that reaches neither replica drops the slice's packets, and is still chosen. A replaced buddy without a lease also keeps its route. After an idle timeout the owner concludes that the VM is gone | 41, 63 | A detour through any shard, or hosts that learn a router's missing routes |
| A paused router keeps attracting the internet's packets | 386, 2055 | Withdraw its prefixes when its worker stops |

## Not excused and not fixed

With those exclusions, 1 of seeds 1 to 1,200 fails. In seed 949 the network holds a shard's outbound datagrams while probes pass. The VM's
packets and its host's answers do not arrive for an idle timeout, so the owner ends a session whose replies still reach the VM.
Seed 538 once left a dead connection's session established. It passed after unrelated changes, and I have not found the cause.

A shard does not learn of a router's replay, so a first packet that times out may count as refused although its copy is admitted.

CI runs the scenario suites that pass whole on this path. About 65 cases of the other suites fail. Many assert a mechanism of the linked
path, such as that a buddy holds packets. I have not traced them all, and these name missing behavior:

| Missing | Scenarios |
|---|---|
| Slow or lossy routers and owners are not avoided | `SlowRouterTest.*Avoided`, `FabricTest.Lossy*`, `RecoveryTest.ThrottledShardLosesItsRolesOnce` |
| A router that is cut from all shards is not left within 70 ms | `FabricTest.RouterCutFromEveryShardIsAvoided` |
| An outage of a router does not delay expiry | `SlowRouterTest.BusySessionsOutliveAnyDefectOfTheirOnlyRouter` |
| Too few timeouts count as refusals | `PromisesTest.ShardWithoutBuddyRefusesAndCountsNewFlows`, two cases of `RefusalCountTest` |
| Sessions end later than the tests allow | `CheckpointTest.IdleSessionExpiresDespiteFrequentCrashes`, `LastingFaultTest.IdleSessionsExpire*` |
