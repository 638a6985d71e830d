# One buddy per shard, or one per slice

A takeover doubles the load of the buddy. `failover.spread_buddies` gives each of a shard's four
slices another buddy instead.

Both layouts ran once with the traffic of `workloads/peak.toml` on 8 shards, through two crashes and
two pauses. The machine was noisy during the spread run: it had gaps of up to 96 ms before the first
fault, and the run is formally invalid. So the times show no difference that can be trusted.

| | One buddy | Spread |
|---|---|---|
| Load of the busiest shard after one failure (by construction) | 2x | 1.25x |
| Usable share of a shard's capacity | 50% | 80% |
| Gap, measured | 70 to 72 ms | 74 to 109 ms |
| Two copies restored, measured | 0.24 to 0.33 s | 0.26 to 0.43 s |
| Median time of an urgent snapshot, measured | 183 ms | 190 ms |
| Pairs of 64 shards whose joint failure loses sessions (computed) | 64 of 2,016 | 256 of 2,016 |
| Slices lost by such a pair | 4 | 1 |

The expected loss from two random failures is equal; spreading makes it four times as frequent and a
quarter as large. One buddy stays the default, because one worker carried the doubled peak load with
no loss in 20 faults. Spread the buddies if shards run above half of their capacity.

## The order of candidates

The order is a pure function of the membership, so owners need no coordination. Sorting shards by
failure domain and shifting by the largest domain's size balances perfectly, but one added shard can
change every buddy. A ring that alternates between the domains changes only the neighbors, and was
chosen for that.

At first an owner moved to a better buddy only after a hold-down. Shards added one by one then all
had the first shard as their buddy for 5 s. The first choice is now taken at once unless it has
failed before.
