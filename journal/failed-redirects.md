# Noticing redirects that a driver drops

**Problem.** With two devices or a bond, the XDP program redirects. The driver's error comes after the program has returned and counted the packet.
mlx5 and i40e refuse every frame on a CPU whose number is not below their channel count. A veth device does the same while its peer has no GRO, which reproduces it:
20 of 20 and 29 of 29 flows of a shard lost all packets, `status` said `Healthy`, and no drop was counted. Pings and first packets leave through the kernel, and echoes use `XDP_TX`.

| Option | Result |
|---|---|
| Compare the program's count with the device's `tx_packets` | Not built. Drivers differ in whether they count XDP frames |
| Send the uplink's pings through a redirect, with `BPF_F_TEST_XDP_LIVE_FRAMES` | It would need a ping from each receiving CPU, and counts no drops |
| Classic tracepoints, which have interface indexes | Not built. They need tracefs, and an index does not name a network namespace |
| Raw tracepoints `xdp_devmap_xmit` and `xdp_redirect_err` | **Chosen** |

A program without a GPL license cannot read the tracepoints' devices. So the node's program counts its redirects for each CPU, and an event belongs to the node if that count is not 0.
That is exact, because a poll runs one program and flushes on the same CPU. Generic XDP has no flush, so it is not monitored. A node with one plain device never redirects and opens no tracepoint.
Both tracepoints are needed: Linux 6.1 reports the veth case at the flush, and the development kernel at the redirect.

**Handing over is not enough.** Shards usually have equal NICs, so all would fail alike and no slice would move. The failing CPU therefore leaves its packets to the workers at once.
In the reproduction 4 frames were lost, and 0 of 32 flows lost packets after 10 s.

**Recovery.** A shard without slices redirects nothing, so it cannot see that the fault has ended.

- The first version sent a frame from each failed CPU with `BPF_F_TEST_XDP_LIVE_FRAMES`. The development kernel refuses that call, as [tier-cost.md](tier-cost.md) had already recorded, so it could not be tested and was removed.
- A latch until the next restart would take a shard out for good after one `ethtool -L` or link flap.
- Chosen: the CPU tries again after 4 s, doubling to 512 s. Each attempt can lose one poll's frames on each failing CPU, and move the slices twice.

A full ring (no errno) and an oversized frame only count as drops. Otherwise overload, or a tenant's packet, could move slices.
