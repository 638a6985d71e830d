# The margin above the peak

**Question.** How far above the peak does the gateway work, what saturates first, and what does it do beyond that? It may refuse new flows, and nothing else.

## Method

8 shards with one worker each ran on 24 virtual machines of 8 vCPUs: one for etcd, 6 routers, 8 generators with 6 threads, and one for each shard and the spare. Two shards formed a failure domain.
So the rig has about twice the machines that the peak needs. The settings are those of [the full size](rig-on-separate-machines.md#procedure), with packets of 60 to 100 bytes and hops of about 7 ms.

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

With partial buddies and the faster snapshots, on other machines. The simulated TCP senders now measure their round trip:

| Multiple of the peak | 1 (dd3d0a9a, 13 machines) | 2 (83527127) | 2.5 (83527127) | 3 (b50b67df) |
|---|---|---|---|---|
| The busiest worker, %: before the fault; at most | 27; 39 | 38; 78 | 44; 80 | 50; 95 |
| Admission resumes after the owner's loss (the median; the last slice), ms | 535; 545 | 570; 650 | 610; 640 | 630; 660 |
| Refused packets | 0 | 0 | 0 | 1.3M |
| Failed connects without an excuse | 0 | 0 | 0 | 391,000 |
| Lost packets | 0 | 579 | 2,875 | 208,000 |
| Broken flows | 0 | 0 | 0 | 0 |
| Owner changes | 16 | 16 | 16 | 16 |

**The margin is 2.5 times the peak**, where only the bound on stranded packets failed. The losses at 2 and 2.5 were not traced, but the rig's switches dropped hundreds of frames in each.
One run at 2.5 between these builds, on machines with up to 4 vCPUs of steal time, refused 52,000 packets and had 22 lost mappings by the checker's rule.

**The worker saturates first.** At 3 times the peak, both builds carried the load for over 10 s after the loss, and saturated when the survivors also sent snapshots to the restarted shards.
Admissions then fell to 58,000 and 70,000 a second, under half of the arrivals, while the refused SYNs were repeated. That lasted until the added shard helped, 11 to 14 s later.

In the later run, 45,000 packets were refused for lack of ports from the same second on, with 66% of all TCP ports in use. So ports and their referrals may be the trigger. I did not repeat the step with more addresses.
Full worker queues dropped up to 223,000 packets a second. They still dropped some in the audit, after the arrivals had ended, and nine tenths of the lost packets are from then. So beyond its limit the gateway does more than refuse.

## Too little bandwidth

| | 5f86d8f7 | Partial buddies, and fewer moves (7de02de5) | New flows are throttled (b50b67df) | By timelier reports (83527127) |
|---|---|---|---|---|
| Broken flows, all by timeouts | 575 | 3,757 | 19 | 330 |
| Lost packets | 2.8M | 3.2M | 1.7M | 1.5M |
| Flows admitted each second meanwhile, thousands | 21 to 41 | 31 to 43 | 5 to 62 | 8 to 47 |
| Owner changes in those 20 s, beyond the fault's 8 | 27 | 18 | 6 | 9 |
| Snapshots started then, beyond the fault's 16 | About 330 | 24 | 9 | 22 |
| Refusals end after the limit does, s | 5 | 2 | 6 | 13 |

Each column ran on other machines, and the first had senders with a fixed retransmission timeout. **No build met the goal**, which is no broken flow, no moving slice, and a normal cluster within 5 s.

Without a throttle the links stayed full, although the long-lived flows need only a fifth of the packets. The owner changes were yields between saturated shards, and over half timed out into takeovers.
The first throttle began 3.5 s after the links had filled, cleared them 5 s later, and then admitted enough to fill them again. The second did not oscillate, but needed 14 s to clear them, and a flow breaks after 15 s without delivery.

**What stands in the way.** A shard can refuse a SYN only after it has crossed the link, and the SYNs are repeated. With 10,000 flows admitted and 189,000 packets refused a second, the busiest link still carried 150 Mbit/s.
Flows that were admitted earlier keep sending for their lifetime of 3 to 5 s. A refusal at the host or the router would spare the link, and has not been built.

## My mistakes with borrowed machines

One run of 11 core-hours had a build without the change that it was to measure, and one of 8 timed out because its parts started over two minutes apart. All runs on this page and the two at full size took 401 core-hours.
