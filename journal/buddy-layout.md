# One buddy per shard, or one per slice

A takeover doubles the load of the buddy. `failover.spread_buddies` gives each of a shard's four
slices another buddy instead.

Both layouts ran alternately, three times each: 8 shards, 2 routers and the load on 7 exclusive CPUs, with two
silent crashes a run. Each shard had half the sessions and new flows of `workloads/peak.toml` (92,000, and 3,125 a
second), and shorter responses. Load and CPU time were sampled for 2.5 s before and after the first crash. No run
lost a packet.

| | One buddy | Spread |
|---|---|---|
| Packets/s of a shard before the crash | 33k | 33k |
| Packets/s of the busiest shard after it | 70k, 71k, 70k | 45k, 45k, 45k |
| Usable share of a shard's packet rate (their ratio) | 47% | 74% |
| CPU of a worker before the crash | 25%, 27%, 28% | 29%, 30%, 27% |
| CPU of the busiest worker after it | 31%, 32%, 33% | 34%, 34%, 32% |
| Two copies restored, s | 0.21, 0.31, 0.31 | 0.32, 0.31, 0.33 |
| Longest inbound stall, ms | 60, 54, 61 | 69, 68, 97 |
| Longest stall of other shards' flows, ms | 23, 17, 24 | 41, 20, 28 |
| Pairs of 64 shards whose joint failure loses sessions (computed) | 64 of 2,016 | 256 of 2,016 |
| Slices lost by such a pair | 4 | 1 |

Spreading was expected to restore two copies sooner, because each worker sends one snapshot instead of four. It did
not, at the 0.1 s resolution of that figure. All workers shared 7 CPUs, so separate machines may differ. The stalls were
longer in all three pairs of runs.

At this load most CPU time goes to wakeups, so twice the packets cost a worker only a fifth more. The headroom matters
for the network, and for a worker near saturation. An earlier, invalid pair of runs at the full peak restored two
copies in 0.24 to 0.33 s with one buddy, and in 0.26 to 0.43 s with spread buddies.

The slices are exposed to a second failure for equally long, and the expected loss from two random failures is equal;
spreading makes it four times as frequent and a quarter as large. One buddy was the default until its doubling
[caused a collapse at full size](saturated-network.md#the-collapse-at-full-size). It suits shards that run below half of their capacity.

## At the full peak

`scripts/bench buddies` repeated this at 697,000 packets/s on an idle machine, with a CPU for each worker; `docs/failover.md` has
the table. The busiest shard's packets rose by 102% with one buddy and by 28% with spread ones. The longer stalls of spread
buddies did not recur, so they probably came from the shared CPUs. The ranges of the recovery time overlap: the new owner
sends four snapshots in either layout.

CPU time does not show the headroom. A worker was 89% busy before the crash, and carried twice the packets at 100%, in larger
batches. With spread buddies it went from 90% to 96%.

## Inherited slices

With one buddy for each owner, the slices of a failed shard joined those of their new owner. `peak-pauses.toml` pauses four
successive owners within one hold-down, and the takeovers moved 4, 8, 12 and 16 slices. New buddies took 225, 406 and 601 ms for
the first three, and the run refused 2,125 first packets for lack of quota. Now a slice that is away from its native shard has
a spread buddy. In the simulator the last successor owns at most 13 slices instead of 20. In a repetition at peak, which was
invalid, no takeover moved more than 9.

Starting one step further along the ring gave at most 10. It was not chosen, because it also changes the buddy of a shard with
a single slice, which has nothing to spread.

## A buddy in the same failure domain

A rehearsal with 32 shards isolated one, and the partition healed 0.4 s sooner towards the other shard of its machine, which
rightly became the buddy. The better candidates then had to pass a hold-down of 5 s. The machine crashed after 4.7 s, and four
slices lost their sessions. The hold-down exists for shards that have failed, so it no longer applies to the others while the
buddy is in the owner's domain.

## The order of candidates

The order is a pure function of the membership, so owners need no coordination. Sorting shards by
failure domain and shifting by the largest domain's size balances perfectly, but one added shard can
change every buddy. A ring that alternates between the domains changes only the neighbors, and was
chosen for that.

At first an owner moved to a better buddy only after a hold-down. Shards added one by one then all
had the first shard as their buddy for 5 s. The first choice is now taken at once unless it has
failed before.
