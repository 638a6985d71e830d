# The cost of the XDP tier

The first runs of `tier_mixed` saturated at about 450,000 packets/s on two CPUs, and had a p99 of 3.9 ms at every rate. The target is 4 times
Linux NAT's packets per CPU-second. **It is missed, and so is 2 times.**

Three runs of the finished rig on an undisturbed VM gave 1.44, 1.38 and 1.37. The sweeps had suggested 1.7, probably because their coarse steps
and single trials understated the peer. Without a router, one sweep gave 389k per CPU-second where the tier had 289k.

The figures below are single sweeps on 32-vCPU EPYC VMs with Linux 6.18. Each sweep had another VM, and the peer's rate within the limits varied from 126k
to 167k per CPU-second among them. So differences under 15% between sweeps mean little.

## Where the time goes

At 1,000,000 packets/s, in ns for each packet of the tier:

| CPU | In the profile | Lost by the spinner | Largest parts |
|---|---|---|---|
| The router's queue | about 400 | 810 | The program 110, the copy 98, veth 138 |
| One of two shards' queues | about 290 | 670 | The translator 139, veth 64, waking the worker 25, the output 22, hash maps 15 |
| All processes | 880 | 960 | Workers: 446 in user space, with no function above 32, and 385 in the kernel |

The gap on the queues' CPUs is about 0.4 CPU each. It is probably the timer that stands in for interrupt moderation, 10,000 times a second:
at 100,000 packets/s the router's CPU was already 51% busy. The peer saturates its one CPU and never sleeps. The tier cannot run that close to
saturation, because a packet crosses four veth rings of 256 entries, and one lasts 0.26 ms at this rate. For the same reason a contended
hypervisor ruins the tier's figure (0 to 0.57 times the peer) and hardly changes the peer's.

The workers' CPU is 76% busy at 300,000 packets/s and 96% at 1,000,000, so most of their cost is for each iteration, not for each flow.

## Changes

| Change | Where | Effect |
|---|---|---|
| Eight generator lanes, not one | Rig | It offers about 1.4M packets/s, not 400k |
| No GRO on the nodes. With `gro_flush_timeout`, it holds UDP datagrams for a timer tick | Rig | With the next row, p99 at 300k/s fell from 1.44 to 0.73 ms |
| A CPU for each shard's queue | Rig | Saturation rose from 770k to 1.2M packets/s |
| A host with one router probes it slowly | Product | 4,500 probes/s, not up to 80,000. The router's program fell from 213 ns to between 110 and 188 |
| Events and hosts' messages do not wake a busy worker (`bpf::WakeupState`) | Product | Interrupts sent by a shard's CPU fell from 119 to 25 ns a packet, and p99 at 900k/s from 1.43 to 0.91 ms. The rate within the limits rose from 253k to 289k per CPU-second |
| Packets of sockets take a second queue to the switch | Rig | 298k to 331k, on another VM and without the peer |
| A CPU for threads other than workers, whose route lookups take milliseconds | Rig | Not known: every later VM was contended |

## What failed

| Attempt | Result |
|---|---|
| Everything on one CPU, like the peer | 0.33% loss at 200k/s |
| All receive queues on one CPU | 241k per CPU-second at 400k/s, and 6% loss at 500k |
| Both shards on one CPU, without moderation | 333k at 900k/s, but with 0.4% duplicates |
| Moderation of 0 or 160 us | 287k and 291k at 900k/s, against 312k and 289k with 100 us. With 160 us, p99 is 1.7 ms |
| `process.batch_interval = 80us` | 10% cheaper at 1M/s, but p99 is 1.0 to 1.5 ms. It stays off |
| Further CPUs that copy the switch's output to the lanes | The same loss. It was removed again |
| `BPF_F_TEST_XDP_LIVE_FRAMES` as the generator's sender | The development kernel refuses it |

The first guess for the delay was a scheduler time slice, but moving the workers to their own CPU left a p99 of 1.4 ms or more.

## What remains

- Above 900,000 packets/s most loss is in the ring from a shard to the rig's switch, for an unknown reason. At 1.2M/s, with 0.6% loss, the tier reaches 366k.
- In `tier_new_flows` a third of the packets pass a worker, so its pauses set the p99: 4 ms at 5,000 connections/s. One CPU of workers completes 44,000 a second.
- A SYN-ACK still goes to the worker.
