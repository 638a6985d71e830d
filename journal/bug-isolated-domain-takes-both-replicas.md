# An isolated failure domain took both replicas

**Found by** a model tester of second faults. Release 0.7.0 has it too.

**How it showed.** One of three domains lost the data network, and its two shards still reached each other and etcd. On the BGP fabric they then held both replicas of 13 or 14 of 24 slices, five or six of them taken from healthy owners.
Those passed nothing, and the domain's reboot reset them. With routers it was 0 to 6 slices.

**Cause.** Each rule for an isolated shard assumed that it hears nobody. A neighbor in the same domain was a witness against a healthy owner, and a learner that replaced a healthy buddy, before the outside could act.

**Fix.** A shard of the own domain is no evidence of connectivity.

- While all witnesses in other domains are silent, a buddy waits 250 ms, as if all were silent. An unusable one waits 2 s. A running owner has rewritten the record by then.
- A learner in the owner's domain replaces an unreachable buddy from another only after 250 ms, and while the owner has a router and its last uplink probe was answered. Otherwise it waits 4 s, in which that buddy takes over.

| Rejected | Why |
|---|---|
| Test only the worker's health | On the BGP fabric it stays healthy for 550 ms |
| Wait that long in every case | After the loss of one of two domains, flows would be refused |
| No bound on the waits | A gateway that ignores pings makes every shard unusable, and the loss of one of two domains would then stop admission for good |

My first version made the unusable buddy wait 4 s too, and a seed reported that takeover as flapping.

**What it costs.** If every other domain is lost, admission resumes up to 470 ms later. A cut that leaves the domain its routers and gateway still looks like that loss.
So does a cut after which only the isolated domain reaches etcd, once the waits have ended.

**Tests.** Three of the four cases of `IsolatedDomainTest` fail without the fix, and `LostDomainTest` bounds the cost. The tester's script passed five runs of five, on both fabrics, two of them with the reboot.

## A slow etcd undid the fix

A second model tester stalled etcd for 0.4 s at the cut. The domain's buddies then won their races, and the [exception for isolated replicas](bug-isolated-replicas-depose-each-other.md) let each unusable owner keep its slice while it had a learner, although that learner was in its own domain.
Such a learner no longer counts. The tester's script then passed four variants of four, and `EverySliceLeavesTheDomainAlthoughTheStoreIsSlowForTheOthers` fails without the change.

The same tester showed the remaining case on real processes: a domain that loses the hosts and the other shards, but not the fabric, dropped the replies of 36% of all flows. An owner needs up to 0.8 s to notice a silent host, and has chosen its buddy by then. No fix was tried.
`PartlyIsolatedDomainTest.SlicesLeaveADomainThatIsCutFromHostsAndShards` is expected to fail.

That tester also measured the cost on a busy machine: after the loss of one of two domains, first packets waited 0.52 to 0.59 s instead of 0.10 to 0.17 s. None was refused, with 600,000 flows.
