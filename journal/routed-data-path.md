# The routed data path

The linked data path sends every packet through a user-space router twice. The routed one replaces it: an XDP router forwards by prefix and
keeps a copy, either replica translates in XDP, and shards send their output themselves. **It is unfinished.** `data_path = "routed"` on every
node selects it, and `fast_path.xdp = false` leaves all packets to the workers. Both keys are temporary, so the manual omits them.

| Part | Journal |
|---|---|
| When a buddy may translate | [buddy-lease.md](buddy-lease.md) |
| The translator and its tables | [fast-path.md](fast-path.md) |
| The router | [thin-router.md](thin-router.md) |
| Failure detection and replay | [probes-and-replay.md](probes-and-replay.md) |
| Keys, clocks and limits of a host | [host-agent.md](host-agent.md) |
| Blocked destinations, captured datagrams and detaches | [routed-input-checks.md](routed-input-checks.md) |
| Test beds | [underlay-switch.md](underlay-switch.md), [border-router.md](border-router.md), [routed-simulation.md](routed-simulation.md) |

## The tunnel

Datagrams share the ports of the control links and differ in their first byte, so a firewall needs no new rule. A packet has 92 bytes of
overhead. The MAC is SipHash, because a BPF program on Linux 6.1 has no AES. Its key is derived from the cluster key, the attachment and the VM's
inside address, so a shard verifies a VM that it has never heard of.

## Cost

`scripts/bench peer --case tier_mixed --set data_path=routed`, three runs of commit 3b04ea6 on a quiet 32-vCPU VM. The router has one CPU, and two shards share another.

| | Routed | Linux NAT |
|---|---|---|
| Saturated packets/s for each core | 230k, 187k, 224k | 227k to 272k, in the same runs' truncated logs |
| A rate within the limits on loss and delay | None: p99 was 3.9 to 4.0 ms | 215k to 255k |

The target is 2 times the peer at first. The delay is not traced. A shard's workers and its receive processing share one CPU, which is the first suspect.
On a busy machine a real-time priority for the receive threads made it worse. The shard's program took about 0.9 us for a packet there.
[load-rig.md](load-rig.md) has the stalls, and [single-stream.md](single-stream.md) one stream's rate.

## What is missing before it can be the default

- **The output path's check.** A shard that is cut from the border router or from a host loses that traffic, and status stays healthy.
- A router that reaches neither replica of a slice, or is paused, still attracts packets. Slow and lossy routers are not avoided.
- Takeover still depends on the routers' reports.
- Packets are lost under load for an unknown reason, and no run at the full peak load is valid.
- A pause rarely loses one packet of a handshake.
- Refusal counters can count a router's copy, and a router's outage delays no expiry.
- The exclusions in `sim/routed_exclusions.h`, and about 65 scenarios that fail with `SHARDNAT_SIM_ROUTED=1`.
- The open items of [routed-input-checks.md](routed-input-checks.md).
- The audit, capabilities in the systemd units, the manual, and the removal of the linked path.
