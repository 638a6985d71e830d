# Where the stall of a failover goes

The runs have the traffic of `workloads/peak.toml`, on a 32-vCPU machine. Unless stated, it was shared with
other work and each configuration ran once, so small differences are noise. `docs/failover.md` has the totals.

## First breakdown

From the nodes' logs, for two crashes and two pauses with gaps of 70 to 72 ms:

| Part | Time |
|---|---|
| Detection: 4 x 15 ms of silence | 60 ms; the 8 router workers agree within 1 ms |
| Report to the buddy | under 1 ms |
| Swap in etcd, for each of 4 slices | 2.6 to 7.8 ms, median 4.5 |
| Announcement, and translation of the held packets | the remaining 2 to 6 ms |

Detection dominates, and was at first left alone: on this machine healthy shards showed gaps of 20 to 50 ms, so
a shorter timeout would turn noise into takeovers. On a busy machine the swap grew to 20 to 31 ms
and the gap to 120 ms. A plain `fdatasync` there took 0.6 ms at the median and 15 ms at worst.

## Two timeouts instead of one

One timeout was too long for a crash and too short for a worker that waits for a CPU: on many machines,
starved workers were taken over, which doubled the load of their equally starved buddies. A real-time
thread that only sends heartbeats separates the two cases.

| Option | Result |
|---|---|
| Real-time workers and a shorter timeout | Stalls of 50 ms from the kernel's throttling (load-generator.md) |
| The thread, with 30 ms for the process and 60 ms for the worker | Built first, not measured at peak. It does nothing for starved workers, and stopping an idle machine for 20 ms could cause a takeover. |
| The thread, with 40 ms and 200 ms | Chosen. It costs 0.4% of a core for each shard. A worker that hangs now stalls its flows for 200 ms instead of 60. |

The first version sent from a socket of its own. With the long worker timeout that is wrong: ECMP or a
firewall can pass one source port and drop another, and a cut link would then count as a slow worker.

Three alternating runs of 7 faults each on an idle machine, all valid, with no false takeover:

| ms | Before (497253a) | After (37e688a) |
|---|---|---|
| Detection | 60.5 to 60.9 | 40.4 to 43.8 |
| Report and swap of the last slice | 4.3 to 8.5 | 3.7 to 7.8 |
| Worst gap of each run | 71, 71, 70 | 50, 49, 51 |
| Worst stall of a kernel TCP request | 68, 66, 73 | 49, 48, 41 |
| Worst gap on other shards | 15, 15, 10 | 8, 8, 16 |

The 16 ms were in the audit, not at a fault. The second commit also has the first two changes below,
and others; they were not measured apart. Detection is still four fifths of the stall, and is the
slack against pauses of a whole virtual machine.

## Three more causes

**Page faults on the learner.** A profile at 1 kHz showed learners in page faults for 20 to 36 ms, almost
without a system call. The arrays that are indexed by port are touched at random, first by a read and then
by a write, so each page faulted twice. The smaller first window (below) had not been enough. One
`MADV_POPULATE_WRITE` for each array, at 1.4 us a page, replaces those faults.

**A detour of the replay.** If etcd's watch overtook the result of the swap, the new owner had no lease for a
moment and withdrew its backup route. Routers then sent everything that they held through a peer router and
another slice. I saw it by chance in a simulator trace; no test failed, because no packet was lost.

**Data behind a replayed SYN-ACK.** Kernel TCP requests stalled for 181 to 578 ms while the probes saw 74.
The new owner held a replayed SYN-ACK until it had a buddy, and queued the connection's data behind it.
The probes were too old to have a SYN-ACK in the replay. Data of an inherited session no longer waits.

## Time to a new buddy

A snapshot of a peak slice takes 137 to 265 ms, with four in parallel on one worker. First packets
wait that long instead of being dropped. Three changes took the worst time to two copies from
0.99 s to 0.47 s. The first figure is from an overloaded machine and the changes were not measured
apart, so only the causes are certain:

- The failed shard's predecessor chose the next shard on the ring, which is the one taking over. That
  worker had twice the packets, sent four snapshots and received four. The search now goes backwards,
  to a shard whose link is already up.
- A worker with a backlog defers its link timeouts, so the new owner noticed its dead buddy 170 ms
  after the takeover. It now starts a learner unless that buddy has answered.
- Snapshots for which no flow waits are paced, and take about 650 ms.

A new learner once stalled its own flows for 30 ms at the start of four snapshots. The likely cause
is page faults in the empty tables, so the snapshot window now starts at 4 chunks. In the 16 quiet
faults since, other shards' worst gap was 16 ms. That change also exposed a fault: the window counted
log records, so with a long round trip a busy log could starve the snapshot.

## Repeated pauses at peak

| Commit | vCPU time withheld | Result |
|---|---|---|
| 461d3c2 | 4 s in 197 s | Valid. Nothing broke. Slices accumulated on one shard (buddy-layout.md), and one gap was 300 ms. |
| 32cf2cd | 1,316 s in 234 s | Invalid. 1.4M flows lost first packets, from before the first pause on, and the shards counted no refusal. 428 flows broke. |
| 401871b | 2 s in 197 s | Valid, and met every bound. The longest gap was 51 ms, and no SYN was shed. |

The 300 ms are the deliberate wait of a recently deposed buddy. It stays, because it is what keeps starved shards from flapping.

In the second run the routers probably shed the SYNs, but their counters were not kept. The heavy loss began 2 s before the audit.
Starvation is the likely cause, since the third run has later code.

## Failed attempts

The first two runs shared the machine with compilers and simulators, at load averages of 35 to 55.
Raising the nodes' priority did not help: the generator ran up to a second late, and the runs were
invalid.
