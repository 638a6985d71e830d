# The routed data path

The linked data path sent every packet through a user-space router twice. The routed one has replaced it: an XDP router forwards by prefix and
keeps a copy, either replica translates in XDP, and shards send their output themselves. **Commit 2fbee27 is the last with both paths.** There,
`data_path = "routed"` on every node selects the new one.

| Part | Journal |
|---|---|
| When a buddy may translate | [buddy-lease.md](buddy-lease.md) |
| The translator and its tables | [fast-path.md](fast-path.md) |
| The router | [thin-router.md](thin-router.md) |
| Failure detection and replay | [probes-and-replay.md](probes-and-replay.md) |
| Keys, clocks and limits of a host | [host-agent.md](host-agent.md) |
| Blocked destinations, captured datagrams and detaches | [routed-input-checks.md](routed-input-checks.md) |
| Takeover; the output path; expiry | [takeover-witnesses.md](takeover-witnesses.md), [output-path.md](output-path.md), [session-expiry.md](session-expiry.md) |
| What remains of the links | [control-links.md](control-links.md) |
| Test beds | [underlay-switch.md](underlay-switch.md), [border-router.md](border-router.md), [routed-simulation.md](routed-simulation.md) |

## The tunnel

Datagrams share the ports of the control links and differ in their first byte, so a firewall needs no new rule. A packet has 92 bytes of
overhead. The MAC is SipHash, because a BPF program on Linux 6.1 has no AES. Its key is derived from the cluster key, the attachment and the VM's
inside address, so a shard verifies a VM that it has never heard of.

## What each part gains

| Part | Without | With | Source |
|---|---|---|---|
| The buddy translates and the router flips, without XDP | A stall of about 47 ms, measured | 6.8 ms, simulated | [routed-simulation.md](routed-simulation.md) |
| XDP on the shard, when only its process fails | 6.8 ms | 0.5 ms, both simulated | The same |
| XDP on both nodes and the direct output, together | 0.55 times Linux NAT's packets per CPU-second | 1.4 times, on another rig | [tier-cost.md](tier-cost.md) |

The parts' gains in CPU time were not measured separately. One stream has become slower; see [single-stream.md](single-stream.md).

The design expected fewer lines in `src` than the 41,800 of 0.3.0, without tests. There were 59,600 with both paths, and are 54,800 now.
The work on 0.4.0 had added about 7,000. And much of what the old router did has returned in other forms: detours, path quality,
the output path's check and outage reports.

## A connection that the audit lost

A VM aborted a connection and at once reused its tuple. The second connection's session ended about a second later.
The fast path stores the numbers of the last segment, whichever connection it belongs to, and the worker's tracker adopted them before it judged a RST.
So a late segment of the first connection made that connection's RST acceptable. The records do not show that segment, but `ReusedTupleTest` reproduces
the result. The tracker now refuses distant numbers while a session is young or its tuple is known to be reused. Clearing the numbers at each SYN would
not help, because the late segment stores them again.

## Checks after the removal of the linked path

| Commit | Simulator seeds | Audits |
|---|---|---|
| fd943ca | 18 of 12,000 failed | 4 of 10 failed, one with the lost connection above |
| 0a0ce94 | 56 of 100,000 failed: 38 counted a refusal too often, 11 kept a dead session too long, 6 lost one packet, and in 1 a replica lacked a session | 8 of 10 passed. One had a reused tuple on a draining shard, and one's check timed out |
| b7ca232 | 35 of 100,000 failed. Examples, with g++: 4839 (dead session), 2732 (refusals), 36556 and 50211 (lost packet), 15814 (replica) | 7 of 8 passed, and one's check timed out |
