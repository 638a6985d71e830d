# The local cluster's switch

**Problem.** XDP needs a veth pair for each machine. The first underlay joined them with a bridge, which turned every XDP frame into a
socket buffer that the next machine copied back into a frame. And a veth device had one receive ring of 256 entries, which every CPU
filled and one CPU emptied. XDP frames get no backpressure, so the ring overflowed whenever that CPU was late: 74 frames in 6 s at 1 Gbit/s.

## Options

One iperf3 stream on 32 vCPUs at a load average of 1 to 6, one run of 2 s for each row.

| Underlay | Out, Gbit/s | In, Gbit/s | Retransmissions, out and in |
|---|---|---|---|
| Bridge, pfifo and nftables | 1.38 | 1.15 | 315, 302 |
| **BPF switch, a ring for each CPU** (chosen) | 2.00 | 1.85 | 0, 156 |
| The same with RPS on the ports of the host and the border router, without a pfifo | 2.00 | 1.75 | 8,508, 255 |
| The same with NAPI threads on the routers, behind a pfifo | 2.59 | 2.72 | 2,046, 2,564 |
| With threads on the shards, the host and the border router too | 3.10 | 2.40 | 2,275, 1,935 |

- **A ring for each CPU.** veth puts an XDP frame into the ring that has its CPU's number. So the CPU that sends a packet carries it through
  the router, the shard and the receiver's GRO, at most 64 frames at a time, and no ring waits for another CPU. A TC program gives socket
  buffers the same ring.
- **Threads** are what a deployment has, and are faster. But a stage that is half a millisecond late loses frames, even pinned and at
  real-time priority. A fault test could then not tell the product's losses from the underlay's.
- **RPS** has a deep queue, but moves the whole path to one other CPU, so it gains only the agent's own share. It would also put the
  bottleneck behind a queue that a host's tenants share.
- **A CPUMAP** has a deep queue for frames. Its threads are bound to CPUs, and its small batches would defeat GRO. Not built.

The cost: a sender pays for the programs of the machines behind it, which limits [one stream](single-stream.md). And two CPUs that send
for one flow can overtake each other. A TCP server does that, from its own thread and from the CPU that brings its ACKs. Of 1,259 inbound
retransmissions in two runs, the VM reported 1,197 as duplicates, and no device had dropped a packet.

## Settings

| Setting | Without it |
|---|---|
| GRO on both ends, set once both are up | A device without a program has no NAPI, and discards its peer's frames |
| No transmit offloads to and from a shard or router | A program gets partial checksums |
| A pfifo for each queue towards a shard or router, and from a host | The segments of several large packets overflow the ring. On the bridge, four streams retransmitted 11,095 to 16,936 segments without it, and 143 to 185 with it. Linux 6.1's veth never stops its queue, so there it has no effect. |

## Faults

Cuts and crashes are entries of a BPF array. A command finds that array through the program on the operator's port. A map id in the
manifest would be simpler, but after a reboot it would name another program's map.

## Checks

- On 2 CPUs with three CPU hogs, 16 TCP streams, a UDP flood, two crashes and a pause, no device dropped a packet, with XDP and without.
- On Debian's Linux 6.1 in QEMU, a cluster carried a stream, a partition and a restart of a host agent, with XDP and without. That run
  was far too slow to fill a ring.
