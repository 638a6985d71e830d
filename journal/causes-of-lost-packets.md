# A cause for every lost packet

[The fourth run at full size](where-the-time-goes.md#wrong-answers) had 5,577 failed connects, and the report described eight. No server reveals the slice of a refused flow, so the checker inferred it from other flows of the address pair,
and [excused a failure whose home stayed unknown](strictness-since-0.6.0.md#still-weaker-than-in-060-or-than-they-seem).

## The record

Part 0 reads the placement map before the traffic starts, and again when a router reports a newer one. After the run, each part computes its flows' buckets, so the generator does no more work for a packet.
A flow's row grew from 56 to 64 bytes. The samplers of the shards add a row when a slice's buddy or protection changes, and name each sample's most frequent refusal.

The home is computed with the product's own hash, from the map in etcd. An end-to-end test compares it with the address that the server saw.
If the map changes twice within 500 ms, the checker misses the first of the two, which can only make it excuse less.

A cause is the first condition in `load/checker/loss_causes.h` that held when the packet was sent. It is evidence and no proof, because the samples are 100 ms apart and count refusals by shard. No bound depends on it.
The report has sums by slice, owner, tenant and second, instead of their product, which would have 400,000 rows in a collapse. A trace now keeps 2,000 examples of a metric instead of 20,000.

## Narrower excuses

| Case | Before | Now |
|---|---|---|
| A failed connect whose pair had no admitted flow under the same map | Excused by any shard's fault | Only by a fault of its home, under a map that a host may still have had, or of its tenant's dedicated group |
| Its tenant had its share of the ports of the faulty shard's slice | Excused, whatever its home | No excuse |
| It started in the first 600 ms of a cut | Excused if its tenant was short of ports on any slice | Only if it was short on the flow's home |
| A lost packet of a flow that was never admitted | Stranded at any shard's fault | Only at a fault of its home |

One case is excused that was not: the home has failed, and all admitted flows of the pair were on other slices. The old rule meant to excuse it, and guessed the home wrongly.

## Admission after a fault

The first version took a slice's longest time without an admission. At 10 flows/s for each slice, that was a gap in the arrivals, and 5.9 s for the slices of a shard that was added later. A gap now begins when a flow starts.

Routes do not tell the owner: routers send to the buddy while the owner is unreachable. The first version left 42 of 53 such losses without a cause, so the samplers also record when a shard ceases to own a slice.
