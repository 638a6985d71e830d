# Limits that the design cannot remove

Most arguments give two executions that a node cannot tell apart, in which the promises require different actions. None was tested beyond the named scenarios.

| Limit | Why no fix exists |
|---|---|
| An owner and its buddy crash before a new buddy has a copy | A session is saved once it is in the memory of these two, and its first packet leaves then. No other node need have heard of it. A third copy or a disk is another design, with the same limit one failure later. |
| A slice resets by itself only when its replicas have restarted or are removed | A silent pair may be paused with every session, or dead. A reset in the first case breaks flows that P0 promises to keep. |
| A reset slice admits nothing while another slice is silent | It has lost its referrals, and the silent slice may or may not have the session of the datagram that arrives. A new port would change a live flow's endpoint. |
| `slice reset` while a replica runs | The command refuses while one answers. One that is cut from the operator looks like one that is off. |
| `slice reopen` while lost flows live | An idle flow sends nothing, and the record of it is lost. The command exists to let a person state what no node can know; without it the closure ends safely by time. |
| A small first cap grants nothing while a slice is silent | That slice may hold no session of the tenant, or the whole cap. A grant in the second case breaks P5, and P6 excepts a fault. |
| A guest whose clocks stop can send queued packets late | It can be stopped between its last look at the lease and its write, and nothing that it can read then shows the stop. A router that fenced it would have the same gap. |
| A packet is delayed outside the gateway for longer than the port quarantine | A reply that a server sent a minute ago equals one that it sent just now. A send time in the router's header would cover one hop of that path. |
| A router that fails loses the replies that upstream sends to it | Upstream forwards each reply to one router and keeps no copy. Until its route is withdrawn, no other node sees the reply, so to them it equals one that was never sent. Without XDP that includes a killed process. A process that inherited its device could narrow that case, but was not built. |
| A node loses packets of established flows that alone exceed its capacity | It must drop the excess, because a queue only postpones that and a packet's age is bounded. It could choose which flows lose, but each has the same promise. This does not cover the missing shares of a router's device; see [bug-overload-without-xdp.md](bug-overload-without-xdp.md). |
| A flow expires if all its packets are lost for its idle timeout | To the shard, a flow that is lost before the gateway equals an idle one, whose port must be freed. Known outages extend a session only within a bound, because a cut host equals a dead one. |
| Answered DNS sessions get no outage extension | A lost next query equals none. Extending them all filled their tenants' caps (`AnsweredDnsQueriesDoNotFillTheCapWhileTheirHostHasAnOutage`). |
| Replies do not keep the session of a host that is never heard | A host that can receive but not send equals a dead one, whose sessions a server could otherwise keep for ever. |
| Without etcd, a lone replica stops after its lease | "etcd and the partner are down" equals "this shard is cut from both". In the second case the partner takes over and reuses ports, so going on would break P2. |
| An unanswered proposal makes a slice depend on three shards | A lost proposal equals one that has applied, after which the learner must be able to take over alone; see [bug-learner-proposed-without-etcd.md](bug-learner-proposed-without-etcd.md). |
| etcd loses a write, and no witness is reachable | See [etcd-data-loss.md](etcd-data-loss.md). |
| A restored backup has a lost swap, and its outdated owner reaches no shard that saw its replacement | That shard sees what it would see after a real swap whose old owner has crashed, and must then serve the slice; see [bug-backup-revives-lost-swap.md](bug-backup-revives-lost-swap.md). |
| Every shard is lost with etcd's data and every `used-prefix` file | Once routers and hosts have restarted too, every node has the state of a first start, and an idle flow sends nothing. A first start must admit flows. |
| An old etcd member rejoins under the old cluster token | Members then answer differently, so the compare-and-swap on which ownership rests no longer holds. A client could notice that afterwards, but not undo a write that one member has accepted. |

One related limit has no such argument, and stays open:

- **The allocator samples restricted ports.** A full search has no bound that fits in one iteration of a worker, and an index by remote endpoint was not built.
