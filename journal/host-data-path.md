# The host's data path in the kernel

## The problem

Every packet of a host crossed one thread, at about 4 us each. All its VMs stalled whenever that thread did, and an agent that was away for over
`failover.max_packet_age` lost packets. A child process, a shared file and a count of device reads existed only to shorten that gap.

## The shape

`host/datapath/` decides about each packet over plain tables. `host/kernel/bpf_main.cc` and `PacketForwarder` carry out the verdicts, the latter for the
simulator, the load generator and the agent's own output. The programs copy a packet's first 136 bytes into a map, so the shared code has no
packet pointers, and parses IP and TCP options at variable offsets without a fight with the verifier. Each step is a global function, which the verifier checks once.

## Who may lock a flow entry

Two CPUs and the agent change an entry, and the agent can be stopped or killed at any instruction.

| Option | Verdict |
|---|---|
| `bpf_spin_lock` | It needs BTF for a C++ class, and its map cannot be mapped for the scanner |
| A hash map that grows | The scanner would copy a million entries through system calls, seven times a second |
| The agent takes the bucket's lock in mapped memory | A stopped agent would stop those flows |
| The agent runs a program with `BPF_PROG_TEST_RUN` | Built first. Linux 6.1.197 leaves softirqs enabled there, so a packet could spin on a lock of its own CPU |
| **The agent sends a packet on a private TUN device, whose egress program runs the command** | Chosen. `dev_queue_xmit` disables softirqs and returns after the program |

The scanner decides on a snapshot, and its write fails if the entry's revision has changed. The price of the mapped array is its allocation in full: 279 MB by default.

## Devices

TC cannot redirect into another namespace, and a TUN device has no Ethernet header. Replacing it with a veth device would have moved a link between two
hosts' namespaces at each `vm move`, and changed what `--device` means. So the TUN device stays, and two stateless programs join it to a veth pair. Their
indexes differ in one bit, which saves a map that would need a key for the namespace.

`bpf_redirect_neigh` lets the kernel resolve the route and the neighbor, so ARP works without an agent, and VLANs and bonds need no code.

## XDP is optional

A hypervisor's NIC may run another XDP program, or have an MTU at which its driver refuses one, and generic XDP turns GRO off, which is its only purpose here.
So TC can do everything, and XDP only decapsulates early. Its marker in the Ethernet header is a secret instead of a constant, so the order of attachment does not matter. It is a
pinned link, because a program that outlived that secret would discard every delivery.

## First runs

Single runs on three CPUs of a busy machine, in a local cluster. Speed has not been compared yet.

| Case | Result |
|---|---|
| The agent paused for 60 s, with 20 old and 36 new flows | No loss; the longest gap was 9 ms |
| The host's router crashes, three times | Outbound gaps of 34, 18 and 31 ms, and no loss |
| Another tenant's VM sends 470,000 SYNs/s | No loss. With a table of 65,536 sessions and no cap, that tenant filled the shards' tables instead |
| It sends UDP | No loss, but the CPUs gave only 176,000 packets/s |

## First timing

`scripts/bench streams`, in three alternating runs of d5f98370 and 689300f5. The single table and the batch loop lie between them too, and nothing is tuned.

| | Agent | Kernel |
|---|---|---|
| Connections/s | 6,165; 5,941; 5,207 | 11,257; 10,959; 9,781 |
| One stream out, Gbit/s | 1.95; 2.28; 1.94 | 2.23; 2.08; 1.92 |
| One stream in, Gbit/s | 2.49; 2.60; 1.89 | 2.30; 2.15; 1.99 |
| Idle round trip, ms | 0.36; 0.43; 0.59 | 0.27; 0.29; 0.41 |

So connections gain 1.8 times, and a single stream nothing.

## CPU time

`scripts/bench host`, three runs that alternate with 0.6.0's, on 32 idle vCPUs. One CPU polls the host's two links every 1 ms and runs the agent. The time is all that a spinner loses there.

| us for a mixed packet | 50,000/s | 200,000/s | Each further packet |
|---|---|---|---|
| 0.6.0, routed to its TUN device | 8.5, 8.6, 8.5 | 4.3, 4.5, 4.2 | 2.9 |
| The kernel's path, attached likewise | 5.6, 5.8, 5.8 | 3.0, 2.9, 3.0 | 2.0 |
| The kernel's path with `--tap` | 4.2, 5.0, 4.2 | 1.9, 1.9, 2.1 | 1.1 |
| A VXLAN host, which checks and signs nothing | 4.2, 5.6, 4.3 | 2.2, 1.7, 2.3 | 1.5 |

That is 0.49, 0.44 and 0.38 of 0.6.0's, against a target of a third. **What stands in the way is the kernel's own cost:** the plain VXLAN host needs as much, and polling alone takes 15% of a CPU.
In a profile on a busy machine the programs took 38% of the host's time, a fifth of that to make room for the outer headers. The batches of 1 ms favor 0.6.0, whose wakeups they spread.
Each build ran its own local cluster, and only the newer one gives the host's interface a qdisc. With polls every 100 us, timer interrupts took half of the CPU, and hid the difference.

| CPUs that send for one VM | 1 | 4 | 16 |
|---|---|---|---|
| Packets/s, with the switch dropping them | 168k, 145k, 154k | 607k, 543k, 586k | 2.12M, 1.90M, 1.94M |

The whole path in both directions grew 13.6 times on 16 CPUs, in one run. The outbound program's share rose from 4.2% to 5.5%, probably for the copy ring's position, the round's count and the VM's limit, which all CPUs write.
Counters and rings for each CPU were not built.

A bucket for two entries instead of eight lowered that program's share of a flooding CPU from 23.8% and 24.3% to 20.2% and 22.2%, with a half-full table on a busy machine. It costs 3 MB.

**Memory** stays at about 350 MB. Chunks that the agent adds, as in a shard, would stop new flows while it is down: one VM may fill half of the table in 20 s.

## Floods

One VM sends 500,000 packets/s. Another tenant's VM on its host runs established, new and fragmented UDP flows, and wrk. It lost nothing in these runs.

| Flood | Runs | The neighbor's p99 in ms: established | New | Fragmented |
|---|---|---|---|---|
| UDP on 256 flows | 2 | 1.5, 0.1 | 1.2, 1.4 | 1.1, 3.1 |
| UDP, each a new flow | 1 | 0.1 | 1.0 | 2.9 |
| SYNs | 1 | 0.2 | 5.1 | 6.6 |
| ACKs without a session, which reach the workers | 1 | 1.4 | 30 | 40 |
| Oversize UDP, which reaches the agent | 1 | 0.2 | 1.3 | 129 |

Two floods did cost the neighbor packets at first.

- **Oversize datagrams** filled half of the agent's queue, from where each VM had 250 KB/s. The neighbor lost 3,520 of 4,000 fragmented datagrams. A VM may now use no more than remains free.
  Each event carries its VM's running count, so a killed agent leaks no share. Test: `FloodForTheAgentCostsAnotherVmNoPacket`.
- **New UDP flows filled the shards' tables after 35 s**, and every tenant was refused. Only ports have fair shares. The default table holds two sessions for each port, so ports run out first, but the local cluster halved it.
  It no longer does, and the neighbor lost nothing after 90 s of that flood, at 479,000 packets/s on a busy machine. **Still open:** after a shard's failure, or with more than 128 addresses on a shard, a tenant without a cap can fill the tables first. That follows from the sizes, and was not run.

## Wrong guesses

- That only the usual layout of TCP options needs parsing. A test had timestamps and SACK without padding; a `bpf_loop` handles any layout.
- That a change of the tables' layout may drop everything. The VM's MAC address and the marker's secret must stay, or the upgrade loses deliveries.
- clang merged stores to adjacent fields of `__sk_buff`, and added to the context pointer for a conditional load. The verifier rejects both; volatile accesses prevent them.
- On Linux 6.1 a socket cannot send a train through a device without checksum offload, so a first test of GRO saw single segments.
- That a lost echo in a test came from a stalled machine. Its probe had a partial UDP checksum, and the kernel completed that in the reflected frame. Removing and adding the outer headers clears that state.
