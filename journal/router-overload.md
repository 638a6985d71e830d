# Overloaded routers

## Problem

A rolling restart overloaded the routers for 33 s and broke 13,113 flows (rolling-restart.md). A full socket drops the
packets of all flows alike. New connections kept arriving, and retransmissions kept the demand above the capacity
after its cause had ended.

`workloads/router-overload.toml` reproduces that with one router worker, which 120,000 packets/s keep about half busy:

| Phase | Added load |
|---|---|
| Flood | 700,000 UDP packets/s from 8 VMs of one tenant |
| Short connections | 42,000 connections/s of 14 packets each, from 40 tenants |
| Busy connections | 10,000 connections/s that each send 15 packets/s for 6 s, from 300 tenants |

On 0.2.0, the first phase alone broke 2,333 flows, and the second alone 133,652.

## Options

One run each, on a machine that was also compiling, so the router's speed varied by about a factor of 2. A cell has
the longest stall of an established probe flow, in ms; lossy gaps merge into one stall. Changes are cumulative.

| Change | Flood | Short | Busy | Broken flows |
|---|---|---|---|---|
| During a backlog, admit one SYN for 64 packets, and drop packets of a tenant that sends over a quarter | 1,370 | 9 | 8,763 | 1,178 |
| Shrink the socket's buffer after 2 s instead of 0.5 s | 2,078 | 24 | 16,014 | 974 |
| (Instead, never shrink it) | 1,923 | 14 | 26,596 | 5,794 |
| Hosts limit flooding VMs; after 600 ms of backlog, admit one SYN for 1,024 packets | 109 | 288 | 2,316 | 1 |
| Raise the SYN rate gradually after a backlog, doubling it in 400 ms | 250 | 100 | 2,144 | 0 |
| (And ignore backlogs under 40 ms instead of 10) | 246 | 27 | 1,453 | 0 |
| Double it in 150 ms, and ignore backlogs under 20 ms. Chosen. | 171 | 13 | 679 | 0 |

- **Dropping a flood in the router gains little.** Receiving and authenticating the flood nearly saturated the worker.
  In one quieter run that sufficed (105 ms), but only with the full buffer: 4 MiB hold about 10 ms of this flood.
  The limit travels in spare bytes of the attachment verdict, which a 0.2.0 host reads as part of "accepted".
- **One SYN for 64 packets is too many** if a connection has 90. But a stricter rule would refuse everybody's
  connections whenever a few bulk transfers saturate a worker, and would gain nothing. So the router first drops up to
  1.5% of the busiest senders' packets. TCP then slows down, and only a backlog that outlasts this stops admission.
- **Admitting every SYN once the queue is empty overshoots.** The refused senders retry together, and their load
  arrives hundreds of milliseconds later.
- **Wall-clock time overstates a backlog.** With 1,000 host processes on 18 shared CPUs, routers that forwarded under
  4,000 packets/s each refused SYNs for 15 s after a map change, and 131 connects failed. They were preempted often, and
  no queue overflowed. A backlog now counts for at most 20 µs for each packet read.
- **A long backlog need not be a long queue.** In a run of 20 faults at peak, routers shed 234 SYNs although no other
  shard's flow waited over 32 ms, so admission took 2 s to recover. Shedding now starts after 200 ms only if the socket's
  buffer is a quarter full, and otherwise after 1 s.

## Against 0.2.0

Each run had 8 CPUs of an otherwise idle 32-vCPU VM. Version 0.2.0 and 401871b ran side by side, with their CPUs swapped in the
second pair. The three runs of 0f06f6d, which waits for a long queue, ran together on another VM. No run reused a port early.

| Version | vCPU time withheld, s | Broken flows | Failed connects | Probe stall, s | TCP stall, s | Drops at the full socket |
|---|---|---|---|---|---|---|
| 0.2.0 | 0.5 | 68,067 | 226k | 43 | 60 | 6.2M |
| 401871b | | 0 | 635k | 1.8 | 8.5 | 226k |
| 0.2.0, invalid by a late probe | 24 | 79,239 | 252k | 49 | 60 | 6.5M |
| 401871b, failed | | 1 | 654k | 3.8 | 16.6 | 336k |
| 0.2.0 | 15 | 74,179 | 276k | 43 | 60 | 6.4M |
| 401871b | | 0 | 691k | 1.9 | 4.1 | 292k |
| 0f06f6d | 3 | 0 | 676k | 1.9 | 7.5 | 230k |
| 0f06f6d | | 0 | 687k | 2.7 | 8.7 | 452k |
| 0f06f6d | | 0 | 682k | 1.7 | 8.2 | 242k |

The socket still overflows. 0f06f6d sheds no sooner than 401871b, so its passes do not show that the broken flow's cause is gone.

At peak, one run each:

| Workload | 401871b | 0f06f6d |
|---|---|---|
| The rolling restart that broke 13,113 flows | None broke; gap 149 ms; at least 95,671 SYNs shed | None broke; gap 130 ms; 29,377 refusals |
| ... and its check of the refusal counters | Failed; the checker did not yet count the routers' drops | Failed: 323 more refusals than lost first packets |
| 20 faults | 234 SYNs shed; admission after 2.0 s | None shed, although 676 s of vCPU time were withheld (invalid) |
| `peak.toml`, with 485 s of vCPU time withheld (invalid) | None broke; 230,335 SYNs shed; 312,927 drops at full sockets | Not run |

The last run also failed `max_lost_mapping_count`. That count includes a flow of the crashed shard whose last reply is lost
for any reason, so the overflows could explain it, but the run's examples were not kept.

## Cost and limits

- Admission that avoids backlogs also makes batches smaller. With short connections the router delivered 188,000
  packets/s, against 239,000 to 354,000 with the first three variants.
- A router cannot recognize a new UDP flow. Unresponsive traffic that is spread over many tenants, or that comes from the
  internet faster than a worker can read it, still overflows the queues.

## Exact counts

The shares were first estimated in 1,024 hashed counters. Tenants 1 and 30 had the same counter, so tenant 30 lost 97% of its
packets when tenant 1 flooded. A unit test with 2,000 quiet VMs beside one flood found 9 such victims. More counters or a keyed
hash would only make victims rarer. The counts already halve whenever their sum reaches 16,384, so a hash table with one entry
for each nonzero count is exact and has at most that many entries. The average is still taken over at most 1,024 senders: over
all of them, a flood with random source addresses would put every sender of two packets above it.

`router-overload.toml` on four 8-vCPU VMs, each of which ran both versions. Each version had one valid run.

| | 0.3.0 | ad285a7 |
|---|---|---|
| Broken flows | 0, 0, 0, 0 | 4, 0, 2, 0 |
| Longest stall of a modelled TCP flow, s | 8.6, 8.2, 14.7, 12.9 | 16.3, 10.0, 16.3, 8.0 |
| Longest stall of a probe flow, s | 4.1, 3.7, 3.6, 2.0 | 2.1, 5.0, 4.3, 2.4 |
| Failed connects | 649k, 511k, 612k, 537k | 686k, 551k, 622k, 590k |
| Runs that fail the check of the refusal counters, which this workload does not bound | 0 | 4 |

A broken flow here is one whose retransmissions were all lost for 15 s. Exact counts put the drops on fewer senders, which could
explain the longer tail; that was not tested. The counters are 3% to 5% below the flows that lost a first packet. The likely rest
is first SYNs that a full socket dropped, which 0.3.0 hid by counting every repeated SYN as a refusal.
