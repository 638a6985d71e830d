# Where the stall of a failover goes

The runs have the traffic of `workloads/peak.toml`, on a 32-vCPU machine that was shared with other
work. Each configuration ran once, so small differences are noise. `docs/failover.md` has the totals.

## Breakdown

From the nodes' logs, for two crashes and two pauses with gaps of 70 to 72 ms:

| Part | Time |
|---|---|
| Detection: 4 x 15 ms of silence | 60 ms; the 8 router workers agree within 1 ms |
| Report to the buddy | under 1 ms |
| Swap in etcd, for each of 4 slices | 2.6 to 7.8 ms, median 4.5 |
| Announcement, and translation of the held packets | the remaining 2 to 6 ms |

Detection dominates, and was left alone: on this machine healthy shards showed gaps of 20 to 50 ms, so
a shorter timeout would turn noise into takeovers. On a busy machine the swap grew to 20 to 31 ms
and the gap to 120 ms. A plain `fdatasync` there took 0.6 ms at the median and 15 ms at worst.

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

## Failed attempts

The first two runs shared the machine with compilers and simulators, at load averages of 35 to 55.
Raising the nodes' priority did not help: the generator ran up to a second late, and the runs were
invalid.

## Open

- First-packet p99 at peak was 1.6 to 4.1 ms in the valid runs, against a target of 1 ms. The router
  workers were 90% busy, and the machine spent three quarters of its CPU time in the kernel.
- A new owner holds a repeated SYN of an existing session until it has a buddy. In the large pair,
  which had none for a second, that probably explains the 137 lost packets: the shards counted 141
  more refusals than the VMs saw. Such a SYN now counts as a `wait_timeout` drop; the run was not
  repeated.
