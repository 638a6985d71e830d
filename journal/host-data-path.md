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

## Wrong guesses

- That only the usual layout of TCP options needs parsing. A test had timestamps and SACK without padding; a `bpf_loop` handles any layout.
- That a change of the tables' layout may drop everything. The VM's MAC address and the marker's secret must stay, or the upgrade loses deliveries.
- clang merged stores to adjacent fields of `__sk_buff`, and added to the context pointer for a conditional load. The verifier rejects both; volatile accesses prevent them.
- On Linux 6.1 a socket cannot send a train through a device without checksum offload, so a first test of GRO saw single segments.
- That a lost echo in a test came from a stalled machine. Its probe had a partial UDP checksum, and the kernel completed that in the reflected frame. Removing and adding the outer headers clears that state.
