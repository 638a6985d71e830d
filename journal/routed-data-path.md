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
| Keys, clocks and limits of a host | [routed-host-agent.md](routed-host-agent.md) |
| Blocked destinations, captured datagrams and detaches | [routed-input-checks.md](routed-input-checks.md) |
| Test beds | [routed-local-cluster.md](routed-local-cluster.md), [routed-simulation.md](routed-simulation.md) |

## The tunnel

Datagrams share the ports of the control links and differ in their first byte, so a firewall needs no new rule. A packet has 92 bytes of
overhead. The MAC is SipHash, because a BPF program on Linux 6.1 has no AES. Its key is derived from the cluster key, the attachment and the VM's
inside address, so a shard verifies a VM that it has never heard of.
