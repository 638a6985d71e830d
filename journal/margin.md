# The margin above the peak

**Question.** How far above the peak does the gateway work, what saturates first, and what does it do beyond that? It may refuse new flows, and nothing else.

## Method

8 shards with one worker each ran on 24 virtual machines of 8 vCPUs: one for etcd, 6 routers, 8 generators with 6 threads, and one for each shard and the spare. Two shards formed a failure domain.
So the rig has twice the machines that the peak needs, and the gateway saturates first. The settings are those of [the full size](rig-on-separate-machines.md#procedure), with packets of 60 to 100 bytes and hops of about 7 ms.

The workload is `peak-all-faults.toml` with other events. Each cell is one run, and every run was invalid because of late probes.

- **A step** multiplies every arrival rate, and so the sessions. The prefill takes 15 s plus 15 s for each multiple, and the warmup 8 s. In the next 45 s a domain is lost at 8 s and restarted 10 s later, and a shard is added at 36 s.
- **Too little bandwidth.** At the peak, each shard's machine is limited to 170 Mbit/s each way from 38 to 71 s, with a queue of about 55 ms. A shard needs 150, and a survivor up to 210. A domain is lost from 50 to 90 s.

## Steps

Before admission during snapshots (5f86d8f7):

| Multiple of the peak | 1 | 2 | 2.5 | 3 |
|---|---|---|---|---|
| New flows/s; sessions | 50,000; 1.5M | 100,000; 3.0M | 125,000; 3.8M | 150,000; 4.5M |
| The busiest worker, %: before the fault; at most | 39; 53 | 45; 74 | 51; 89 | 65; 96 |
| The busiest shard's overlay input, CPUs of 6 | 1.1 | 2.4 | 2.8 | 4.3 |
| Refused packets, thousands | 8 | 43 | 85 | 4,356 |
| Of which `overload` | 68 | 1,400 | 700 | 4,138,000 |
| Failed connects without an excuse | 0 | 0 | 0 | 522,000 |
| Lost packets | 16 | 127 | 45,000 | 170,000 |
| Broken flows | 0 | 0 | 0 | 0 |
| Owner changes, of which 16 are the fault's | 16 | 16 | 16 | 24 |

The loss at 2.5 came before the fault, when [all replies went to one router](bug-uplink-jitter-counts-as-loss.md).

**The worker saturates first.** At 3 times the peak the survivors carried the load for 10 s, and saturated when they also sent snapshots to the restarted shards. Then admissions fell to 58,000 a second while refusals of repeated SYNs rose to 383,000.
That lasted until the added shard helped, 14 s later. Full worker queues dropped up to 86,000 packets a second, also of established flows.

## Too little bandwidth

| | 5f86d8f7 | With partial buddies, 7de02de5 and senders that measure their round trip |
|---|---|---|
| Broken flows, all by timeouts | 575 | 3,757 |
| Lost packets | 2.8M | 3.2M |
| Flows admitted each second meanwhile | 21,000 to 41,000 | 31,000 to 43,000 |
| Owner changes in those 20 s, beyond the fault's 8 | 27 | 18 |
| Snapshots started then, beyond the fault's 16 | About 330 | 24 |
| Refusals end after the limit does, s | 5 | 2 |

The links stayed full because the shards kept admitting flows, although the long-lived flows need only a fifth of the packets. The owner changes of the second run were yields between saturated shards, and over half timed out into takeovers.
