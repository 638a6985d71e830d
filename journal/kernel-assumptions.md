# What the code assumes about Linux

The I/O code was written and tested on Linux 7.3, but the package is for Debian 12, which has 6.1. A model
that had not written the code read `src/io`, `src/xdp`, `src/server`, `src/host` and the offloads of
`src/packet` against Debian's `linux-source-6.1` (6.1.197). The tests below then ran on 7.3, and on Debian's
6.1.0-61 kernel in QEMU. "Seen on" says where the test failed with the old code. No cluster has run on 6.1.

## Assumptions that were wrong

| Assumption | What the kernel does | Fix | Test | Seen on |
|---|---|---|---|---|
| UDP GSO always works | `udp_send_skb` returns `EIO` on an IPsec route or a device without checksum offload. Heartbeats are single datagrams, so the link stayed up while every train was lost. | A refused train is sent as single datagrams | `TrainCrossesAnInterfaceWithoutChecksumOffload` | 6.1 |
| The AF_XDP transmit ring shows the kernel's progress | `__xsk_generic_xmit` sends 32 frames a call, and publishes its position only after all that it has seen. A flush stopped after 32 frames. | The result of `send` drives the loop | `OneFlushSendsMoreThanTheKernelsBatch`, removed with the AF_XDP ports in 349bff7 | 6.1 |
| A frame in that ring is sent soon or never | Frames stay while the interface is down and leave when it is up, however much later. Their public ports may then belong to other flows. | They are readdressed to the sender itself and counted | `PacketsFromAnOutageAreCountedAndNeverDelivered`, removed with the AF_XDP ports in 349bff7 | both |
| Closing an AF_XDP socket frees its queue | `xp_put_pool` frees it from a work queue, so a quick restart got `EBUSY` | Binding retries for 2 s | `QueueCanBeReopenedAtOnce`, removed with the AF_XDP ports in 349bff7 | 7.3 |
| The monotonic clock always runs | It stops while the machine is suspended, so a lease outlived the quarantine | `CLOCK_BOOTTIME` | `IncludesTheTimeOfASuspension` | both |
| A TUN device's virtio header has 10 bytes | A persistent device keeps the size that its last user set | It is set on every open | `ResetsTheHeaderSizeOfAPersistentDevice` | both |
| A wrong `underlay.mtu` is evident | `EMSGSIZE` hits only large datagrams, and was counted with all other errors | `socket_mtu_exceeded` | `DatagramsOverTheMtuHaveTheirOwnCounter` | both |
| The machine's addresses are those at the start | Subnet broadcast addresses and addresses added later are local too, so a tenant could reach the router's services through them | Both are blocked; the list is reread every 200 ms | `test_router_edges.py`, since removed. For shards, `test_addresses_that_the_machine_gains_are_blocked` | by reading |
| Every drop is counted | `tun_net_xmit` drops at a full queue and counts only in the interface's statistics | `device_queue_full` for the uplink | `CountsThePacketsThatOverflowItsQueue` | by reading |
| Coalescing may ignore IP IDs | Segmentation numbers them consecutively, which can collide in packets without DF | Such segments merge only with consecutive IDs | `FragmentableSegmentsMergeOnlyWithConsecutiveIds` | by reading |
| A TSO packet has at most 2,048 segments | `TCP_MIN_GSO_SIZE` is 8 bytes | The bound is 8,192 | `HoldsWorstCasePacketWhileItHasRoom` | by reading |
| 100 ms empty any TUN queue after a stall | Its length counts 64 KB packets, so it can hold 512 MiB | Discarding lasts up to 1 s | `StallDetectorTest.BackloggedInputIsStaleForOneSecondAfterAStall` | by reading |
| `SO_RCVBUF` fails if it cannot be granted | It is cut silently to `rmem_max` | The warning `socket_buffer_limited` | `ReportsTheSmallerBuffer` (not the warning) | by reading |
| A router can have 2,000 hosts on its subnet | The neighbor table holds 1,024 entries | The package raises `gc_thresh3` | none | by reading |
| A host agent can open 16,384 devices | systemd's soft limit is 1,024 descriptors | `LimitNOFILE` in the unit | none | by reading |

## Assumptions that hold

- A train has at most 49 segments and 65,507 bytes; `UDP_MAX_SEGMENTS` is 128 in 6.1.197.
- GRO merges at most 64 datagrams of one size and a shorter last one, and only those with a checksum.
- `sendmmsg` hides the error of a later message; the next call starts at that message and returns it.
- An unconnected socket without `IP_RECVERR` gets no error from ICMP, so a dead peer cannot fail a send to
  another.
- `TUNSETOFFLOAD` refuses USO on 6.1, and the kernel then segments UDP itself. The ECN bit of `gso_type` occurs
  only with TCP. A deleted device gives `EPOLLERR` and `EBADFD`.
- In 6.1, `tun_net_xmit` never stops its queue, so no stale packet waits in the qdisc behind a drained ring.

## Known and left

- A drop in the underlay's qdisc is reported as success without `IP_RECVERR`, which would also deliver
  unauthenticated ICMP errors. The kernel counts it in `UdpSndbufErrors`, and the link sees loss.
- Overflow of a VM's device shows only in `ip -s link`.
- A hypervisor that stops the guest's clocks still leaves only the epoch fence.
- The event loop needs `epoll_pwait2`, from Linux 5.11.
