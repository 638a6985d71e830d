# Every workload before release 0.7.0

**The question.** Most files in `workloads/` had not run since the worker and the host's path were rebuilt. Does any of them show a wrong answer?

One seed of each takes 77 minutes. They ran on d8101850, so that their findings could still be fixed, and therefore **not on the released code**: without flow tags,
spread buddies or the tables' shares, and with a lease of half the port reuse delay. **The machine was not idle.** The first 14 runs had its 32 vCPUs beside
idle-priority work on four of them. The other 17 had 12 vCPUs, beside builds on the rest. The hypervisor took up to 6.8 vCPUs, so 27 of the 31 runs are invalid,
and their delays say little. A profiler was allowed on the workers for 30 s of `peak-frequent-failovers`.

No run had a lost mapping, a double binding or a misdelivered packet.

| Workload | Other work, CPUs | Steal, CPUs | Valid | Failed bounds |
|---|---|---|---|---|
| `large-pair` | 0.4 | 0.7 | No | admission 1.829 s, p99 1.012 ms |
| `million-session-cap` | 3.1 | 1.3 | No |  |
| `peak-all-faults` | 0.4 | 1.9 | No | unaffected stall 43.69 ms, p99 2.352 ms |
| `peak-all-shards-killed` | 0.6 | 2.6 | No | 2 wrong refusal counts, admission 7.6 s |
| `peak-burst` | 0.0 | 1.6 | No |  |
| `peak-failovers` | 0.4 | 6.8 | No | unaffected stall 42.2 ms, p99 5.678 ms |
| `peak-fault-kinds` | 0.5 | 0.7 | No |  |
| `peak-frequent-failovers` | 0.5 | 6.6 | No | stall 201.1 ms, unaffected stall 201.1 ms, admission 2.758 s, p99 2.277 ms |
| `peak-mass-close` | 0.5 | 0.6 | No |  |
| `peak-pauses` | 0.5 | 2.1 | No | unaffected stall 41.77 ms, p99 1.283 ms |
| `peak-placement-changes` | 0.0 | 5.7 | No | unaffected stall 80.92 ms, 133 first packets refused, p99 11.51 ms |
| `peak-rolling-restart` | 0.3 | 3.7 | No | unaffected stall 22.49 ms, p99 2.717 ms |
| `peak-two-crashes` | 0.2 | 2.5 | No |  |
| `router-overload` | 2.7 | 1.8 | No |  |
| `cpu-overload` | 15.8 | 0.5 | Yes | **8 broken flows** |
| `crashes` | 15.8 | 2.0 | No | unaffected stall 23.21 ms |
| `dedicated-flows` | 16.1 | 1.1 | Yes |  |
| `isolated-shard` | 15.3 | 1.5 | No | 39 unexcused failed connects |
| `partitions` | 17.6 | 5.8 | No | unaffected stall 53.28 ms |
| `peak-quarter-rate` | 16.1 | 0.3 | No | p99 8.838 ms |
| `port-exhaustion` | 16.3 | 1.6 | No |  |
| `port-overflow` | 16.3 | 2.3 | No |  |
| `port-overflow-one-vm` | 13.8 | 1.9 | No |  |
| `port-shares-in-turn` | 11.6 | 2.8 | No |  |
| `repeated-pauses` | 14.3 | 0.6 | No |  |
| `rolling-replacement` | 14.8 | 2.3 | Yes |  |
| `session-caps` | 16.8 | 6.6 | No | unaffected stall 57.52 ms |
| `shard-overload` | 17.1 | 0.3 | No |  |
| `slow-router` | 15.4 | 0.8 | No |  |
| `smoke` | 11.9 | 0.1 | Yes |  |
| `stalled-machines` | 14.1 | 0.1 | No |  |

`stalled-machines` injected no fault, because it needs `--layout`; its end-to-end test runs it that way.
`peak`, `peak-machine-losses` and `large-shard` ran on idle machines, and [the manual](../docs/performance.md) has their figures.

On the released source, with nothing else running, one run of `peak` was invalid, with 1.9 vCPUs of steal. It broke no flow, refused nothing and lost 5 packets.
It failed three bounds: an unaffected stall of 28 ms, a p99 of 2.7 ms, and 459 stranded packets against 400.

`peak-dedicated` ran three times on the released source and an idle machine. The first run was invalid, and **all three failed**, with a p99 of 3.5, 1.9 and 2.4 ms.
None had a wrong address, a broken flow or a lost mapping. They refused 1,124, 636 and 1 packets, and first packets waited up to 562 ms. The first two also failed the bounds on
stranded packets, lost first packets and admission. Their admission recovered at about 128 s, just after `add_shard`, so I infer the added shard's known issue.

## What the runs found

| Workload | Cause | State |
|---|---|---|
| `peak-all-shards-killed` | First packets that arrived without a process were not counted. In other runs the workload's short lease ended before the restart | [Fixed](tables-outlive-the-process.md). Workloads now run the default lease |
| `isolated-shard` | The checker did not know that a cut home had referred the pair's other flows | [A wider excuse](connects-that-fail-beside-an-isolated-shard.md). The workload was not repeated |
| `cpu-overload` | The flows connected in the run's last second, and the run ended before their audit | [The generator audits them](admission-credits.md) |
| `peak-placement-changes` | The refusals came 20 s after the last change, while the generators were up to 110 ms late | Not traced further |
| `large-pair` | Its only buddy returns after 1.2 s | A missed target. The recovery of redundancy was measured only until the restart, which is fixed, so it should now fail that bound too |
| Stalls of unaffected flows, and the p99 | Probably steal time | Not traced. Three valid runs of `peak` had neither a stall above 10 ms nor a p99 above 1.08 ms |
