# Running at full size

## Problem

The target was 64 shards at 5.8M packets/s on separate machines at MTU 1,500. The available machines
were virtual, and connected by user-space tunnels.

A UDP test among three 8-vCPU machines carried 50,000 datagrams/s each way without loss. At 100,000,
the p99 delay rose to 30-220 ms. With a hundred peers on 3 vCPUs, the slowest machines already queued
for seconds at 30,000 to 40,000. A router at full load needs about 200,000.

## Attempts

| Run | Result |
|---|---|
| 8 shards, an eighth of the peak's packets, 14 machines | No live packet lost. Stalls of 100-177 ms. 30 refusals counted although no first packet was lost. |
| 8 shards at the full 720,000 packets/s, with 16 routers on 42 machines | The rate was reached, but loss began before the first fault, and 18% of packets were lost in steady time. 1,087 double bindings. |
| 64 shards, an eighth of the rate, 98 machines | Collapsed within seconds of the start, at over 200 takeovers a second. |
| The same after quota retransmissions were paced | No false takeover, and 12M sessions. Some routers' tunnels saturated: 77M packets were discarded as stale, and 3.5M flows broke. |
| 8, 16, 32 and 64 shards at 5% of the rate | `docs/capacity.md` |

The load was lowered to fit the network, after the runs above had failed. No bound was changed. All
runs together took 383 core-hours.

## What the failed runs found

**Quota messages amplified false takeovers.** A few machines had gaps of over 60 ms even when idle.
After a takeover, a slice reported each of 2,722 tenants to its ledger and repeated every unanswered
report each 25 ms. One shard translated 1,200 packets/s while it relayed 103,000 frames/s, and its
machine sent 143 MB/s. That delayed more heartbeats and caused more takeovers. With 8 shards and 342
tenants the same mechanism had done no visible harm. A budget for these messages removed the collapse.

**A lost second FIN outlived its session.** The closed timeout started when the gateway had seen both
FINs. If the second was then lost for longer than that timeout, the port was freed while the endpoints
still held the connection. Stopping the host agents for 5 s under a linger of 3 s reproduced broken
flows on one machine, and `workloads/crashes.toml` now contains that case.

**The audit amplifies overload.** Every unanswered audit packet is repeated each second. Once loss had
begun, the repeats of 12M flows drove the delivered rate of one generator from 25,000 to 7,000
packets/s. Part of the 3.5M broken flows is therefore the test's own doing.

## Open

- Shards still count some refusals whose packets a replay delivers.
- A restarted machine receives all its snapshots at once, 16 in this layout. The only lost replies
  that failed a bound fell into that second. Limiting concurrent snapshots was not tried.
- Nothing here shows how the gateway behaves at 5.8M packets/s on a network that can carry them.
