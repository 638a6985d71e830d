# The output path's check

**Problem.** A shard sends its output itself, so the routers' probes say nothing about it. On the local cluster, a shard that was cut from the
border router or from a host lost that traffic until the cut ended, and `status` stayed healthy.

Only the chosen options were built.

## The uplink

| Option | Why not |
|---|---|
| The route and the carrier alone, as on a router | A router has BFD behind its route. A shard's is static, so a silent cut changes nothing. |
| Compare outbound packets with replies | A scanning tenant or a dead server looks like a dead uplink, and an idle shard learns nothing. |
| A packet to the shard's own public address | After the handoff it returns to another shard, so the check could never end. It also depends on the routers. |
| ARP requests | Every gateway answers them, but they cannot look beyond the first hop. |
| **A route lookup and a ping of the gateway** | A gateway that ignores pings needs `uplink.probe_address`. |

The result only lowers the worker's health. Replicas compare their health, so an outage of all shards moves nothing, provided that they notice it
within the 300 ms for which a difference must last. That is why a thread of its own probes every 100 ms, and not the 200 ms maintenance loop.
A shard without an uplink could ignore the routers' probes instead, which would need no etcd. But after a false alarm on all shards no route would be left.

## The hosts

| Option | Why not |
|---|---|
| Heartbeats between all hosts and shards | 20,000 hosts and 256 shards are 5 million pairs, also when idle. |
| Probe the hosts that have sessions | Idle sessions cover nearly all pairs. |
| Hosts acknowledge deliveries in their outbound packets | It adds work to every packet, and flows with only inbound data still need probes. |
| **Probe after deliveries** | The first packets to an idle host are lost until the retries have run. |

The fast path sets a flag in the VM's entry, and the worker scans the entries every 100 ms. After two unanswered probes, each retry also goes through two other
shards. A host that answers there is *relayed*. One that answers nowhere is dead and counts against no shard: if silence alone counted, shards that noticed
a dead host at different times would hand slices to each other. A shard keeps probing its relayed hosts after a handoff, so it gets no slice back during the cut.

A probe has the key of one VM, so a host that has lost that VM without a record is silent too. `status` first took that for a cut. It now checks that the host has the probed VM.

The design sent a silent host's packets through the other replica. Any shard can do that, because it forwards a finished datagram and needs neither the session nor a lease.
So the choice is per host, not per slice, and survives a cut of both replicas. The relay verifies the MAC, or it would be a reflector. That happens in its worker, because the
XDP program was near the verifier's limit; so the sender's worker takes those packets too, and the fast path only tests a flag.

One worker's scan and bookkeeping, without MACs and system calls, at `-O2` on a busy machine, three runs of 10 simulated seconds:

| Hosts, VMs | Idle | Deliveries to every VM |
|---|---|---|
| 2,000, 40,000 | 4 probes/s, 0.14 to 0.15% of a core | 2,600 probes/s, 0.6 to 0.8% |
| 20,000, 117,000 | 4 probes/s, 0.25 to 0.41% | 26,000 probes/s, 6.9 to 9.2% |

The echoes of a shard's workers share `fast_path.worker_packet_rate`, so the last case needs more than the default from four workers on.

## Results

| One-way cut of a shard from | Loss in the simulator | Longest gap of kernel TCP and UDP flows, one run |
|---|---|---|
| The border router | 780 ms | 1.49 s |
| One host | 320 ms | 0.65 s |
| All hosts | 380 ms | 0.68 s |

TCP retransmits after 0.2, 0.6, 1.4 and 3 s. The longest probe interval was 1 s at first, which would have ended the loss too close to the third of these.

## Missing next hops

XDP leaves a translated packet without a next hop to the worker. The echo confirmed it nevertheless, so the router dropped its copy while a crash of the process could
still lose the packet. It now counts as left to the worker. The table of next hops rechecked 256 entries every 200 ms, which with 20,000 hosts kept a replaced gateway
for 16 s. One changed entry now makes it recheck all.

## Not covered

- See [what the probes still miss](bug-probes-miss-selective-loss.md).

## How long each fault loses packets in 0.7.0

| Fault | Reaction | Loss lasts |
|---|---|---|
| A gateway answers no pings | The shard is unusable | 0.9 s, or 1.2 s without etcd |
| The uplink loses about a fifth of its pings | The slice moves if the other replica loses far fewer | Usually under 3 s at 30% loss |
| The path to a host is silent or lossy | Another shard relays its packets | If silent, 0.3 s; 1 s with 2,000 busy hosts, 2.3 s at most |
| The owner reaches neither a host nor any shard | Its buddy takes over | Under 3 s |

A gateway gets ten pings a second from each shard, and 100 more for a moment after a loss. It gets only one if it forwards the shard's probes from a public address back to the shard.
It may ignore up to half of all pings. Too small an MTU counts as loss, and a dead host affects no shard's health.
