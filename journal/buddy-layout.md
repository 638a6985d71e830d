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
spreading makes it four times as frequent and a quarter as large. One buddy stays the default. Spread the buddies if
shards run above half of their capacity.

## The order of candidates

The order is a pure function of the membership, so owners need no coordination. Sorting shards by
failure domain and shifting by the largest domain's size balances perfectly, but one added shard can
change every buddy. A ring that alternates between the domains changes only the neighbors, and was
chosen for that.

At first an owner moved to a better buddy only after a hold-down. Shards added one by one then all
had the first shard as their buddy for 5 s. The first choice is now taken at once unless it has
failed before.
