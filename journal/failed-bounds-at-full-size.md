# Why the bounds fail at full size

`peak-all-faults.toml` with 64 shards on 90 machines, as in [where the time goes](where-the-time-goes.md), and with [a cause for every loss](causes-of-lost-packets.md). Each run is one seed, and invalid because of late probes and datagrams lost between machines.

## Before admission during snapshots (eb777055)

No flow broke, was reset or changed its endpoint. **Two of the 32 shard machines explain nearly all that failed**: that of shards 6 and 7, and that of shards 16 and 17. Their slices had 104,000 of the 131,000 lost packets.

| Bound | Count | Cause | Whose |
|---|---|---|---|
| Lost mappings | 65 | No mapping was lost. 52 flows lost consecutive replies on shards 16 and 17 from 141 to 148 s, and 13 on shards 6 and 7 at 160 to 161 s. A flow counts once for each crash that it has been through | The rig's, and the detour's: see below |
| Late recoveries | 175 | The same two episodes, for 171 | The same |
| Failed connects | 1 | Its home on shard 6 was moving at its first SYN, at 161.5 s. The added shard refused its last SYN as `overload`, at 169.4 s | The gateway's |
| Lost first packets outside the faults | 27,533, or 0.086% | 24,142 from 155 to 165 s: shards 6 and 7 got their slices back, were slow, and lost them again in four takeovers, after which the slices waited for snapshots. 1,351 from 54 to 56 s, when shard 7 handed its slices over because its pings were late | The trigger is the machine's. The wait for the snapshot is the gateway's |
| | | 1,290 had been sent in the 100 ms before a fault, mostly of their buddy, and then waited for a snapshot | The gateway's |
| | | 744 were refused by the added shard at 169 s | The gateway's |
| Stranded packets | 18,457 | 15,765 at the loss of eight shards, 1,654 at a power loss and 1,038 at a pause. A shard gets 6,250 flows/s, and all that it loses within 100 ms of the fault count, also those that its successor refuses | The bound of 800 is for 8 shards and a detection in 7 ms |

The earlier run's 5,577 failed connects did not recur, so they remain untraced.

### The episode on shards 16 and 17

| Second | What happened |
|---|---|
| 135 | Each takes over one slice of the failed domain |
| 140 to 144 | The refused SYNs return, and the machine's delay passes 200 ms. The generator then [repeats segments that are not lost](bug-generator-retransmits-behind-a-slow-shard.md), which doubles the two shards' packets. The overlay's input threads take 3.9 CPUs instead of 1.7 |
| 144 to 148 | The routers find both shards slow. Router 11 sends 723 Mbit/s instead of 360, while no other exceeds 430, and the others find it slow in turn. So they had evidently all chosen it as their detour |
| 145 to 148 | 81,000 packets are lost, in both directions and in bursts, and the gateway counts few drops. The machine's overlay loses 483 datagrams. All but 9 are from parts that share one of its six sockets, and 295 are from router 11 |
| 149 | The failed shards take their slices back, and the loss ends |

The overlay counts lost datagrams for the whole run, so their time is inferred. The machine of shards 6 and 7 shows the same doubling at 50 s, with no fault and few copies, and at 159 s.

**The detour is the gateway's part.** A router sent a slow slice's packets to the peer with the fewest unhealthy routes. If the shard itself is slow, that gains nothing, and all routers could choose one peer. Since 87584cfc each chooses among three.

### Drops that are no losses

- **`unknown_slice`, 12,373.** A host answers a reachability query through a router, and also directly to the query's sender. If the shard reaches that host through a relay, the sender is the relay, which drops the second answer.
  The counts follow the relayed deliveries of each shard, and a local cut between one shard and two hosts showed the same drops, of 60-byte packets. The routed answer is unaffected.
- **`outbound_without_session`, 19,713.** Not traced to a kind of packet. They are not packets of live flows: shard 41 dropped 1,170 from 64 to 72 s, when the whole cluster lost 18. No shard sent a RST.

### Wrong guesses

The routers' 152,000 `stale_packet` drops looked like the lost packets, but there were almost none from 145 to 148 s. Steal time was no guide: the machine of shards 16 and 17 had 0.55 vCPUs, against a typical 0.43.

## With admission during snapshots (b50b67df)

This run had other machines, and [senders that measure their round trip](bug-generator-retransmits-behind-a-slow-shard.md). So its fewer losses are not the gateway's gain alone.
No flow broke, was reset or changed its endpoint, and no connect failed. Outside the faults, 0.0015% of the first packets were lost.

**Three of the four failed bounds come from two machines that stalled at 70 s**, ten seconds after the power loss:

- One generator's machine, part 33, lost 2.9 vCPUs to the hypervisor in that second, and had no idle time. Its overlay lost 1,379 datagrams in the run, and no other part lost any.
- The machine of shards 16 and 17 lost 3.1 vCPUs in the same second, and their nine slices were taken over at 71.5 s. Every other machine lost under 0.6 vCPUs on average.

| Bound | Count | Cause | Whose |
|---|---|---|---|
| Lost mappings | 13 | No mapping was lost. All 13 are flows of part 33, whose replies began to be lost between 69.8 and 70.8 s. The eight that the report describes got replies again | The rig's |
| Late recoveries | 15 | All 15 are flows of part 33, in the same second | The rig's |
| Refusal counters | 1 interval | From 60 to 75 s, 6,588 flows lost a packet before their admission. The power loss explains 549, and the gateway counted 853 refusals, all on the slices that moved at 71.5 s. About 4,800 eligible flows lost their first packet from 69 to 71 s. The other 31 generators had 1,657 that took over 1 s, so about 3,100 were part 33's | The rig's |
| | | Of those 1,657, the refusals cover half. The rest were probably stranded on the stalled shards, as at any pause, which the checker excuses only for a fault that it has injected. That is inferred from the counts, because the trace lists no such flow | Probably the machine's |
| Stranded packets | 9,065 | All were on the slices of a failed owner: 851 at the power loss, 993 at the pause and 7,221 at the loss of eight shards. 6,244 were SYNs, 1,854 first data and 967 datagrams | See below |

The longest stall, of 1.9 s, the longest wait of a first packet, of 2.5 s, and the longest delay of data, of 12.3 s, were all on flows of part 33. The power loss's `admission_recovery_s` of 10.8 s is the stall at 70 s too: its slices admitted flows after 0.57 to 0.62 s.

**The bound on stranded packets cannot hold at this size.** Each failed shard stranded about 900. At 6,250 flows/s for each shard, its 720 first packets are the arrivals of 115 ms, and the probes on such slices stalled for 80 to 133 ms.
The bound of 800 is for the whole run, with four failed shards and a detection in 7 ms. This run has ten, and a network that needs slower probes. Only a faster detection, or [a copy that may open a session](copies-start-nothing.md), would strand fewer. The bound is unchanged.
