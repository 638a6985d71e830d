# The budget of a connection

**Problem.** After [the batch loop](batch-loop.md), one worker completed 55,000 connections/s as owner and buddy, against a goal of 130,000, which is 7.7 us each.
No function had over 4% of the profile.

## Where the time went

Microseconds for each connection on a real worker in the rig of `scripts/bench workers`, from `cpu-clock` call graphs of 3 s. The machine was busy with compilers, so the shares
are better than the totals. *Before* is at 50,000 connections/s. *Later* is at 72,000, with reused ports and all changes below except the last two.

| Stage | Before: user, kernel | Later, both | The skeleton |
|---|---|---|---|
| The first packets' ring and queue | 1.1 | 0.5 | It has none |
| Decoding, lookup, quota, port and insertion | 3.0 | 1.6 | |
| The notice | 1.5 | 0.8 | |
| The prefetch stage of those two | In their rows | 1.5 | |
| The commit of the Create, and translation | 1.3, 0.1 | 0.8 | |
| The commit of the Delete | 1.1, 0.1 | 0.6 | |
| The buddy's two records | 2.6, 0.1 | 2.1 | |
| Replication datagrams and their MACs | 0.3, 0.7 | 0.8 | 1.7 for all rows so far |
| Sending the SYN | 1.9 in the kernel | 1.3 | 1.0 |
| Acks of notices, and probes of hosts | 1.4, 3.1 | 2.0 | It has none |
| Timers and the loop | 0.7, 0.1 | 1.1 | It has none |
| **Total** | **12.9, 6.1** | **13.1** | **2.7** |

The guess that a flat profile meant only cache misses was half wrong. The VMs have no hardware counters, and Callgrind showed that `shard_benchmark` also ran
**33,000 instructions** for each connection, with 435 misses of the instruction cache and 157 of a 1 MiB data cache. About 5,000 of those instructions are the benchmark's
own: its queues, its unanswered probes, and frequent rewrites of the saved records.

## What changed

Shares are of the two profiles, and instructions are for each connection. Only the sum was timed on an idle machine.

| Change | Before | After |
|---|---|---|
| One message acks all VMs of a host, for all slices | 16 to 20% | 9%, with the probes' sends |
| Every hash map of the path is prefetched in a loop of its own, and tables count sessions by VM in arrays | 12% in serial misses | 7% in prefetch loops |
| First packets wait in one queue in the log's order, and keep their session's id | 6.4% | 3.5% |
| The first packets' queue has inline bytes, and no B-tree of arrival times | 5.7% | 4.2% |
| Each address draws its next port one flow ahead, from one cache line of its bitmap | 2.6% | 1.6% |
| AF_XDP instead of AF_PACKET, for a frame in a batch of 16 on a veth | 1.5 to 1.8 us | 0.8 to 0.9 us |
| No checkpoint for a packet in its Create's tick. Every connection had one | 1,400 instructions | 0 |
| `memcpy` for `std::ranges::copy`, which GCC 12 compiles to a loop over bytes | 1,900 | 260 |
| XDP's check of a first packet's MAC is trusted | 540 | 0 |
| The VM directory remembers its last entry | | Not separated |
| Acks are collected for 320 ms | 15,000 datagrams/s with 2,000 hosts (computed) | 6,000 |
| `PacketPath` executes a verdict | | Not separated |
| All that Callgrind sees | 32,900 | 28,200 |

A draw from one line of the bitmap is no longer exactly uniform: a port in a line with few free ones is likelier. Nobody outside the worker knows which those are.

[Page walks limit a worker](page-walks.md) continues from here.

## The rig

It offered 1.2 times the best rate so far, which was that before any session had ended, and measured 5 s in which the closes of that rate arrived. No port was used twice, although
at this rate every free port is restricted after 25 s, and choosing one then took six dependent misses. It now offers a constant 150,000 for each worker, and measures from 30 s to 50 s.

Four workers were 69 to 80% busy with 234,000 connections/s from ten lanes. In local runs a lane made about 20,000, so the generator was probably the limit, and 32 CPUs cannot load
eight workers. The rig now reports the fraction of the load that it generated.

## Results

Three runs of c6187530 on an idle 32-vCPU AMD EPYC VM, with the new rig. The workers were 100% busy, and the generator offered the whole load.

| Connections/s of one worker | 1 | 2 | 3 |
|---|---|---|---|
| 5 s to 10 s, before any close | 123k | 120k | 117k |
| 10 s to 15 s | 106k | 77k | 73k |
| **30 s to 50 s** | **88k** | **73k** | **76k** |

**The goal is missed: a connection takes 13 us.** The earlier version was not run on the new rig. On the old one it opened 92,000 to 102,000 a second before any close, and completed
55,000 (50,000 to 66,000). So how much of the difference is the rig's is unknown, and the runs still vary by a fifth. Four workers and `tier_new_flows` were not run.

Among compilers, the best 3 s trials below saturation had taken only 8.8 to 9.9 us, at 88,000 connections/s. So saturation may itself be costly: first packets then wait 100 ms and leave
the cache, and iterations take 8 instead of 32 of them while other input remains. That was not traced, and is the next thing to measure, with the same rig at lower loads.

## The limit

- **About 23,000 instructions**, of which no function has over 1,500 (the replication link's MAC). Each replica writes a session twice with a checksum, changes a port's state
  up to four times and logs two events, and the stream spends about 700 on each of 2.6 records. The skeleton does none of that.
- **Prefetches take over a fifth of the time**, 2.8 us. They miss the TLB, and a VM's page walk has two levels.
- **The kernel takes a quarter**: a socket buffer for each SYN, and the replication datagrams.
- **A /26 has ports for 164,000 connections/s**, and XDP passes a worker 100,000 messages of hosts a second (`fast_path.worker_packet_rate`). The rig's traffic has about 0.6 for each connection (computed).
- **`tier_new_flows` cannot reach twice the peer** while the worker alone takes 13 us, because 7.8 us is the whole budget at the peer's 64,000 connections/s.

## What failed, or was not built

- **A host that sends notices only in every third scan** saves as many acks, and some notices. It ended sessions up to 470 ms late, and the scanner's tests allow 300.
  A late ack costs nothing.
- **Notices of several VMs in one message.** Their cost is in each VM's entry, not in the datagram, and 2,000 hosts with 8 slices have two for each message.
- **No location record for each notice.** If a notice stated how long its flow has been idle, the owner could log a VM's send time once in 9 s. I computed a gain of 2 to 4%,
  for one more rule in the model.
- **`PACKET_TX_RING`** took 2.2 us for a frame, and **`PACKET_QDISC_BYPASS`** or a bound socket 1.5.
- **Huge pages for the heap** gave 147,000 against 140,000 in one pair of runs of `shard_benchmark`, which is within its noise. The index and the sessions are BPF arrays, which cannot have them.
- **Batches of 64 first packets** would save about 0.2 us (computed), but double [the length of an iteration](iteration-budget.md).
