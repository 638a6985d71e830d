# What release 0.7.0 misses, and what to build next

[Performance](../docs/performance.md) and [capacity](../docs/capacity.md#tested-sizes) have each figure's method. The [README](../README.md#known-issues) lists the wrong answers that remain.

## Missed targets

| Target | Measured | What stands in the way |
|---|---|---|
| Routers and shards: 2 times Linux NAT's packets per CPU-second, on the way to 4 | 1.51 (1.26 to 1.55) | [Two XDP passes allow 2.8 at most](tier-cost.md#what-stands-in-the-way), and five CPUs pay fixed costs |
| Without a router: 3 times | 1.98 | Cache misses of the lookup; workers take a third |
| New flows: 2 times | 0.29 | The limit of 1 ms ends the search at rates where wakeups dominate |
| One worker: 130,000 connections/s | 84,000 | [Page walks](page-walks.md), in BPF arrays that cannot have huge pages |
| Four workers: 3.5 times one | Not measured | The generator needs more than 32 CPUs |
| New flows wait 0.2 s after a machine's loss | 0.34 to 0.38 s | No flow is admitted until a whole snapshot is acknowledged |
| At most 400 stranded packets in `peak` | 410 and 459, in two of four runs | The time to detect a failure |
| No packet of an established flow is lost then | 7 to 12 in 20 losses | Not traced. Each run's first example is a flow's second or third packet |
| A shard with 2M sessions: two copies in 1 s, and no refusal | 1.41 s and 8,400 to 9,000 refusals, with four workers | A link's flap drops two learners for 0.5 s |
| First packet's p99: 1 ms | 0.98 ms in `peak` on an earlier build, and 2.7 in an invalid run of the last; 1.5 to 1.9 ms in `peak-machine-losses` | Not traced |
| 200,000 packets per CPU-second of shards at peak | 90,000 to 104,000 | Wakeups and sends take 39% of a lightly loaded worker |
| 650 bytes for each session | 1,094 | Two copies, the quarantines, the index and the code alone exceed it |
| All shards restart: admission within 2 s | 2.5 to 2.6 s | The verifier, and the copy of the tables |
| Caps free up while a slice has neither a buddy nor etcd | They do not | The survivor cannot prove that the other replica is not using the quota |
| Overload at three times the capacity only refuses the excess | 4 of 15 runs passed on a busy machine | Acks miss their timeout on workers with 4% of a CPU |
| An added shard refuses nothing | 62 to 2,000 refusals | [A backlog of 150 ms, or lookups that borrow credits](admission-credits.md) |
| No wrong answer at full size | No broken flow, but 141 lost mappings by the checker's rule and 5,577 failed connects, in one invalid run | Stalls of machines; the connects are mostly not traced |
| CPU per packet at 64 shards within 25% of that at 8 | 53% more | Cache misses in the state of each VM and host |
| Control messages at 256 shards within twice those at 64 | 3.8 times on a host that attaches VMs | It announces each VM to every shard |
| One stream: 0.9 of Linux NAT | 0.45 | [The local cluster's links and switch take 40%](single-stream.md) |
| A host's CPU time: a third of 0.6.0's | Half | It already equals that of the peer's VXLAN host |
| A router's loss: 50 ms | 69 ms for replies, once in 20 | Upstream's BFD and routes |
| Dedicated addresses keep every promise at peak | No wrong address or broken flow in three runs, but 1 to 1,124 refusals | Probably the added shard's refusals |
| Counting usage costs under 3% | 1.8%, within a noise of 8% | It needs a quieter measurement |
| Fewer lines in `src` | About 87,000, against 65,000 | The new features outweigh the deleted trackers |
| Every workload on an idle machine | [Beside other work, on an earlier build](workload-runs-0.7.0.md) | They take 80 minutes |

Nothing was measured against the first working version, or on a physical NIC.

## What to build next

1. **The wrong answers under ordinary operation:** an added shard's refusals, and then the packets that a machine's loss still loses.
2. **Admission during a snapshot**, with its model first. The wait after a failure, the large shard and the 2.9 s at full size all come from it.
3. **Each flow's home in the load checker's record.** That removes its [widest excuse](strictness-since-0.6.0.md), and would explain the failed connects at full size.
4. **A repeated full-size run** on the released code. The one without a collapse had quiet machines and no flow tags.
5. **A session index that hosts echo**, which removes one of the lookup's two dependent cache misses.
6. **Mutations in CI.** It only checks that they apply, and four had silently stopped being caught.
7. **The default lease in `scripts/audit`**, which still sets 2 s.
