# The host guessed what a UDP packet's offloads meant

A model tester of the hosts found two faults, both without any failure.

- A guest's datagram with UDP fragmentation offload arrived as several valid datagrams: 30,000 bytes as 21.
- TCP inside a VM's own VXLAN tunnel did not work. On a TUN or veth device every packet with an offloaded inner checksum was dropped. On a virtio device the full-size ones were fragmented with that checksum unfinished.

**Cause.** On Linux 6.1 a TC program sees a packet's segment size, but neither the kind of segmentation nor the position of the unfinished checksum. The host assumed a train of datagrams, and the outer checksum.
The kernel also refuses the encapsulation flags of `bpf_skb_adjust_room` for a packet that is marked as encapsulated already.

**Fix.** The host no longer interprets those packets. It redirects them through a veth pair without checksum offload, so the kernel segments and finishes them as the VM has asked, and a second program takes the results.
The frame's MAC addresses carry the index of the VM's device. That applies to every large UDP packet, and to one with an unfinished checksum unless it is a plain datagram whose own checksum field holds the pseudo-header's sum.
A program can tell that some checksum is unfinished, because `bpf_l4_csum_replace` then ignores a change of data. A finished packet keeps its encapsulation mark, so it gets its outer headers without those flags.

Trains of datagrams, as QUIC sends them, thus no longer pass the agent. They continue while it is down, and one VM's small segments no longer fill its queue.

| Rejected option | Why |
|---|---|
| `host_ufo=off` in the recipes | It leaves every other setup with corrupt data |
| Read `gso_type` through `bpf_cast_to_kern_ctx` | It needs Linux 6.2 |
| Send every offloaded UDP packet through the pair | Nearly all of a guest's datagrams would pay a software checksum and a second program |

**Cost,** not measured: two more devices on each host, and three helper calls for a UDP packet with a finished checksum. A packet of over 512 segments is dropped, because its segments wait in the CPU's backlog.
If a tunnel's outer checksum happens to equal the pseudo-header's sum, the packet is sent correctly, but its copy for a failed router has an unfinished inner checksum.

**What failed.** The tester's VXLAN script fails on Linux 7.3 even without offloads, because the tunnels there also use the upper port of `srcport`. My first test rewrote the guest's source port with nftables,
which breaks the outer checksum while the inner one is unfinished, and so failed with the fix too. It now rewrites the replies instead.

I also removed the agent's segmentation of UDP as unused. A model tester of the fix then lost about 200 datagrams in an upgrade, which the programs of 0.7.0 had queued, so it is back.
The same tester overflowed the default backlog with bursts of 40 trains behind `netem`, and lost 697 of 8,000 datagrams uncounted. They now count as `device_queue_full`, and the package raises the backlog to 16,384.
A larger burst still loses packets, and `test_burst_of_segmented_udp_beyond_the_backlog_loses_nothing` is expected to fail.

Tests: `tests/e2e/test_offloads.py`, `KernelTellsUdpFragmentationFromSegmentation` and `KernelFinishesATunneledChecksumBeforeTheCopy`. The last two also run on Debian's kernel.
