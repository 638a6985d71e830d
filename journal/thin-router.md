# The thin router

## Problem

The router of 0.3.0 handled every packet twice in user space, and knew hosts, VMs and payloads. On the routed data
path it only has to forward by slice or prefix, and to lose nothing when a shard fails. `src/fabric` is that router.

## Design

- `forwarder.h` and `incoming_paths.h` compile for BPF and natively. `RouteFinder` only reads. `SendRecorder` then tags, counts
  and copies the datagram. The XDP program looks up the neighbor between the two, so a datagram that it cannot send
  reaches the worker unchanged and uncounted.
- A route is one 64-bit word: address, port and next hop. So is a prefix. Neither needs a lock or a version.
- `RouteTable::Update()` ranks all slices again after any change, and returns its next deadline. The old table
  updated single slices from a set of timers.
- The rank is: answers probes, has a control link, record version, [health](path-health.md), role.
  If no candidate answers probes, the best one still gets the traffic, and the copies wait.
- An announcement outlives its control link by 500 ms, as a last resort. A stall of the router's worker takes all links down
  for a moment, while the XDP program is still forwarding correctly.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Prefix lookup | A sorted array, and a binary search of 14 steps without branches. It is rewritten in place: a miss goes to the kernel, whose route leads to the worker. | An LPM trie needs system calls and a second implementation for the worker. An entry for each address makes a large prefix expensive. |
| Copies | Chunks of 128 KiB, each written by one CPU, with a number that the reader checks afterwards. | Fixed slots waste 90% on ACKs. One shared write position makes all queues contend for a cache line. A BPF ring buffer makes the worker consume every record. |
| Waking an idle worker | The first datagram of a round on a CPU exchanges a flag. The locked instruction also orders its count before the flag. | A plain load of the flag can pass the store of the count, and the probe then comes up to 100 ms late. |
| Echoes | The kernel delivers them to the control links' socket. | The tunnel's socket, where without XDP they would wait behind the data. |
| A program whose router has ended | It forwards for 10 s, and then passes every frame to the kernel. | A first version detached it when a router started without XDP. To identify a program takes `CAP_SYS_ADMIN`, and a router that never returns would have left it forwarding. |

At first each possible CPU had a ring of 8 MiB. That took 264 MiB on the development machine, yet held only 6.7 ms of 10 Gbit/s on one CPU.
Now all CPUs share 64 MiB, or 53 ms. Taking the next chunk from a shared counter is not enough: a CPU that is preempted for one turn of the
ring would write into another's chunk, and a replay would then put one tenant's payload under another's header. So the ring holds chunk
indexes, and a CPU exchanges its full chunk for the oldest in one atomic instruction.

The counts of hosts' datagrams were also kept for each CPU, which limited them to 4,096 hosts. One table with atomic adds holds 65,024 hosts in 12 MiB,
and a probe no longer scans the CPUs. The figures below predate both changes.

## Measurements

All on a 32-CPU virtual machine with a load average of 27 to 64, so the times are upper bounds.

The program's cost for one tunnel datagram, with `BPF_PROG_TEST_RUN`, a million repeats and three runs of each size:

| Body | With the count and the copy | Without |
|---|---|---|
| 88 bytes | 168 to 326 ns | 104 to 117 ns |
| 600 bytes | 184 to 327 ns | 95 to 110 ns |
| 1,448 bytes | 167 to 370 ns | 99 to 119 ns |

In the local cluster, 32 UDP flows of one VM sent 15,000 requests in 3 s, and a fault came after 1.2 s:

| Fault | Lost, with XDP | Lost, without |
|---|---|---|
| The shard's machine is lost, or its process is killed or paused | 0 in 9 runs | 0 in 3 runs |
| A router's process is killed or stopped | 0 in 3 runs | 0, 0 and 8 (killed and started again at once) |
| A router's machine is lost | 726 | 2,156 |

Replies that the border router sends to a lost router have no copy anywhere, so that loss lasts until BFD notices.

## What went wrong

- **A false alarm lasted 499 ms** in the first run of the local cluster. The next hop had no traffic any more, so it got
  only idle probes, and five of those take half a second. That is also the delay after which the buddy takes over. Now each
  echo of a next hop that is down triggers the next probe.
- **Probes used the first cluster key.** A shard that had pruned that key before the router did was then down until the
  rotation ended. The router now sends one probe for each key.
- **A restarted router would have sent flows to the wrong shard.** It knows one shard a few milliseconds before the
  others, and a datagram for an unknown slice goes to any routed slice. For the first 500 ms such datagrams now wait, and
  the router answers no host's probe.
