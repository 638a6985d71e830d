# Where the time goes

The main job is `peak-all-faults.toml` with XDP on separate virtual machines of 8 vCPUs: 64 shards, 24 routers, 2,000 hosts, 40,000 VMs, 12M sessions and 400,000 new flows/s on 90 machines.
[The rig's page](rig-on-separate-machines.md#procedure) has the procedure. Packets were cut to 60 to 100 bytes, because the network carries only 1.1 to 2.3 Gbit/s for each machine, and the busiest VMs were not put on one host.

**At full size the gateway carried the peak for 15 s and then collapsed, before any fault, and never recovered.** So that column's faults say nothing about failover.
The run with 8 shards has the same load on each shard, and held until its last fault. Each ran once, on 3d60c28f with the trace, and both were invalid: late probes, and datagrams lost between machines.

A cell with three figures has the time at which half, 90% and the last of the machines or slices had finished. A cell with two has the median and the slowest 1%.

| | Limit, and how it was counted | 8 shards, 14 machines | 64 shards, 90 machines | Why the last were last |
|---|---|---|---|---|
| Round trip between machines, ms | Measured without the gateway | 2; 11 when idle | 11; 45 at the run's rate of datagrams, and 22; 100 at 2.5 times that | |
| **Phases** | | | | |
| The whole job, s | 220: the load is open-loop | 246 | 412 | 82 s of setup, and 100 s to stop and check |
| Start until protected, s | The nodes' start, 1.1 and 5.0 | 2.5 | 18.4 | Waiting: `shard add` writes one transaction for each shard, in turn. The trace has only the last slice |
| Hosts and VMs ready, s | 0.5 and 4 more, at 10,000 records/s (assumed) | 8.9; 9.2; 9.3 | 74; 77; 82 | Waiting for etcd: 40 s for 42,000 records, each of which goes to 64 watchers |
| Filling the sessions, s | 30 by the schedule; 0.5 of CPU | 30.0; 30.0; 30.0 | 42.0; 42.4; 42.6 | Slower machines: a generator's lost 5 of its 8 vCPUs to steal time, and its SYNs were retransmitted |
| Steady peak | 50,000 and 400,000 flows/s | Held, no live packet lost | 398,000 flows/s and 5.5M packets/s until 45 s, with 0.6% lost. Then 30,000 to 130,000 flows/s | [The collapse](#the-collapse) |
| No fault: longest stall in 1 s, ms | The network's jitter | 26; 64; 70 | 63; 13,200; 14,000 | The control for the rows below |
| Power loss: traffic resumes, ms | 6 to detect, and two hops of 3 | 34; 34; 34 | 270; 590; 590 | Within the control |
| Admission resumes, ms | 130: 60 to detect, two swaps of 12, and 240,000 sessions of 41 bytes at 1.8 Gbit/s | **970; 1,030; 1,030** | 1,640; 3,230; 3,650 | Waiting for acks: 800 to 1,100 ms as learner, with workers half idle. The window of a snapshot is bound by round trips |
| Two copies again, ms | The same | 1,040; 1,230; 1,230 | 40,000; 60,000; never | The same. Sampled every 100 ms |
| Pause: traffic; admission; two copies (the last slice), ms | The same | 24; 1,370; 2,050 | 7,600; never; never | More work: one shard sent five snapshots |
| Partition of 5 s: the same | The cut's 5,000, for the isolated owner | 19; 5,050; 17,000 | 4,700; 6,050; never | The fault. Half of the slices admitted again after 1,410 |
| Failure domain (2 and 8 shards): traffic resumes, ms | 12 | 40; 45; 45 | 830; 3,100; 3,300 | |
| Admission resumes, ms | 130 | 1,590; 2,420; 2,640 | 4,400; never; never | With 8 shards, a quarter was lost. The overlay's threads on the buddies' machines saturated, and the collapse followed |
| Two copies again, ms | 130 | 1,600; 1,790; 1,800 | 33,000; never; never | |
| Audit, packets' delay in ms | 9 and 32 | 21; 950 | 655; 2,750 | Both in their collapse. The sweep takes 10 s by the schedule |
| **Requests in the steady window, ms** | A hop is half a round trip and half a `flush_interval`: 3 and 10.5 | 45 to 60 s | 34 to 44 s | |
| First packet | Five hops: 15 and 52 | 24; 61 | 57; 6,550 | A lost SYN waits 1 s or more |
| Established packet | Three hops: 9 and 32 | 14; 29 | 33; 295 | Slower machines: seven of 90 had over 2 vCPUs of steal time at times |
| A probe's longest stall in 1 s | 0 | 17; 63 | 32; 12,700 (from 45 s) | The same |
| A first packet waits for the buddy's ack | Two hops: 6 and 21 | 12 (mean) | 25 (mean) | Pending sessions divided by the rate. No packet waited for etcd or was refused for lack of a credit |
| **CPUs in the steady window** | From the limits of one core | | | |
| All shards | 0.71 us a packet and 2.7 us a connection: 0.64 and 5.0 | **4.2** | **39.5** | 6.6 and 7.9 times the limit |
| Of which XDP | 0.5 and 3.9 | 1.4 | 13.0 | 2.0 and 2.4 us a packet. The session lookup is the largest part |
| Of which workers, user; system | 0.14 and 1.1 | 1.25; 1.38 | 12.3; 11.3 | **53 and 59 us a connection.** The profile is flat: no function has over 4% |
| All routers | 0.85 us a packet: 0.6 and 4.7 | 0.94 | 6.3 | Within twice the limit, without the driver |
| **Shares of a shard's machine, %** | | | | |
| Computing: workers; XDP; other threads | | 8.2; 4.5; 0.5 | 9.2; 5.1; 1.1 | At 64, the busiest shards had twice the work: four shards on slow machines had handed over their slices |
| Sending: overlay; the machines' own tunnels | | 12; 4 | 12; 7 | 6 us for each frame that the overlay injects |
| Disk; steal | | Under 0.1; 3 | Under 0.1; 6 | |
| Waiting: idle | | 68 | 59 | |
| A worker: running; waiting for a CPU; idle | | 33; 1; 66 | 37; 4; 59 | A worker never blocks on an ack or on etcd |

## The collapse

No CPU was saturated, so this is a fault of coordination. A path counts as slow from a round trip of 50 ms, and this network's was about 21 ms with a long tail.

| Second | What happened |
|---|---|
| 0 to 45 | Hosts had left 7 of the 24 routers as slow. Those sent 140 Mbit/s, and the others 330 to 490 |
| 45 to 52 | All hosts prefer the same healthy routers, which became slow in turn. At 52 s, ten routers sent 600 to 1,200 Mbit/s, near the network's limit |
| 52 to 55 | False failures replayed packets: shards translated 9.8M a second for 5.7M sent, and the network carried 45 Gbit/s instead of 24 |
| 46 to 57 | Owners that saw slow paths handed their slices over. About half of the handoffs timed out and became takeovers, after which a slice has no buddy until a snapshot ends |
| From 56 on | **800 snapshots started each second, and about one ended.** An owner changed its learner every 100 to 300 ms. Such slices refused 450,000 SYNs a second, whose retransmissions sustained the load |

## Wrong answers

No run had a double binding, a corrupted packet, a reset slice, a leftover session or a reset TCP connection. All of the following happened in a collapse. Causes are counted among up to 20,000 examples from each part.

| Finding | 8 shards | 64 shards | Classification |
|---|---|---|---|
| Broken flows | 352 | 1.2M | Timeouts: data undelivered for 15 s, or a failed audit. The exception is the next row |
| Changed endpoints | 10 | 2,355 | All were DNS queries that got no answer and were repeated. A quarter changed within the idle timeout of 10 s. **Unexplained** |
| Lost mappings | 55,668 | 1.5M | 88% and 70% got replies again after an outage. 30 had a changed endpoint, and the others' last reply was lost |
| Misdelivered packets | 0 | 1,715 | The 256 examples have no tag, which leaves only host agents' keepalives, for connections that the simulated VM had forgotten |
| Early reuse of a port | 0 | 1 | An unanswered DNS flow. Its packets were probably lost for 10 s, so that its session expired |
| Admissions by an isolated shard | 0 | 1 | 1.9 s into the cut, when packets took up to 2.4 s |
| New flows on a draining shard | 4,791 | 348 | Not traced |
