# Connects that failed without an excuse

**Found by** a model tester of capacity, in two runs of `shardnat load` at half of the peak traffic whose workloads were not kept. Nothing in the gateway was changed.

## Tenants fill their shares in turn

179 connects failed, some of them another tenant's. I repeated it twice with 15% of the peak traffic on 516,096 ports, and three floods. About 37,000 connects
failed each time. In the second run I read the free ports and each tenant's ports and refusals once a second.

| During | Free ports | Fair share | Refused tenants |
|---|---|---|---|
| The first flood | 9,500 to 11,300 | 76,000 to 91,000 | Only its own, with 101,700 ports |
| The second and third | 1,300 to 4,200 | 10,500 to 34,000 | Their own, and 7 of the 340 others, with 9,900 to 38,400 ports |

So one tenant starved nobody. The others were refused at or above their own fair share, as far as these samples can tell. That share shrinks with the free ports,
and no session may be evicted to restore it. The checker counts such refusals because it applies the fair share only to flows with `allow_port_refusal`. The manual
said otherwise, and was corrected; the checker was not loosened.

`port-shares-in-turn.toml` has two floods beside tenants that stay within their shares. It passed the strict tier in a valid run.

## A shard is cut from the others, and crashes

3 connects failed. Four runs with three schedules, at 10% to 40% of the peak traffic, had no such failure. Two of them were valid.

An untested guess: a capped tenant whose ledger is on the cut shard can be refused on other slices, which the checker does not excuse. These runs counted no `quota_unavailable`.

## Later runs on an idle machine

One run each at the strict tier, with seed 1:

| Workload | Result | Broken flows, lost mappings, unexcused connect failures | Lost packets | Refused packets |
|---|---|---|---|---|
| `port-shares-in-turn` | Passed | 0 | 0 | 58,338 |
| `peak-two-crashes` | Passed | 0 | 0 | 451 |
| `peak-frequent-failovers` | Invalid: probes up to 87 ms late | 0 | 7 | 23,845 |
| `peak-mass-close` | Invalid: a probe 22 ms late | 0 | 317,110 | 39,502 |
