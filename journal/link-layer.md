# The link layer

## Cost of the router core

**Problem.** The whole tier may spend about 2.9 us on a packet. I expected the router core, without system
calls, to need about 0.2 us. With one host and 64-byte packets it took 56 to 93 ns. With 2,000 hosts it took
1.4 us, and `perf` put most of it in GMAC, the VM table and the first instructions that touch a link.

**Method.** A temporary program drove one `RouterWorker`, 2,000 `HostAgent`s with 40,000 VMs (Zipf skew)
and a reflecting shard in one thread, 256 packets a batch, mean size 868 bytes, and timed only the router's
calls. A packet crosses the router twice. The hosts evict the router's cache lines, so the figures compare
variants and are not the product's rate. Five interleaved runs each, on a shared machine:

| Variant, cumulative | Median ns per packet | Range |
|---|---|---|
| First version | 1,416 | 1,349 to 1,606 |
| Expanded key stored in the link key; links and keys prefetched for 16 datagrams at a time | 901 | 893 to 1,226 |
| A 1.5 KB buffer for a link's first bundle instead of 64 KB | 1,091 | 658 to 1,224 |
| Frames forwarded in batches of 32, with VM entries and host links prefetched | 792 | 677 to 861 |

An expanded GMAC key is 1 KB, so a cold key costs more than the tag. The small buffers were a wrong guess
about TLB misses: in a second comparison the last variant took 885 ns with them and 693 ns without, which is
within the noise, so I removed them again.

## Padding

GSO needs equal segment sizes. Padding each bundle to the MTU made 868 bytes of packet 1,186 bytes between
router and shard, in 0.81 datagrams. Letting frames span datagrams would remove the padding, but one lost or
reordered datagram would then damage its neighbors, and every spanning frame needs a copy at the receiver.
I did not build it. The cost is underlay bandwidth: a third more at this size mix.

## Departures from the starting design

**Frames address a slice by id, not by prefix.** The id is 2 bytes and indexes an array. A lookup's route of
nine prefixes would not fit beside a 1,400-byte packet. Hosts still never address a process.

**The age of a packet comes from acknowledgments.** The starting design has a stalled process discard its queues. That
misses a process stopped between its last clock reading and `sendmmsg`, and packets delayed in the network.
A bundle is younger than the bundle that it acknowledges, so the receiver checks the age for all three cases.
Only devices still use the stall rule.

**One reliable value per link instead of periodic messages.** Announcements, attachments, route reports and
upstream prefixes are all "the latest value matters". The link transfers such a value once and on restart,
so an idle link carries only 28-byte heartbeats.

**Every router worker knows every VM.** A directory sharded by VM id would need a second pass and its own
failover. Each worker instead follows the others' compacted logs: 16 bytes for each VM and attaching router,
once. Shards know no hosts, and hosts pull the map from routers.

## Telling loss from overload

A full socket buffer looks like a lossy link, but moving an overloaded slice only overloads its buddy. Each
bundle says whether its sender is backlogged, and such samples do not count. Two first versions failed:

- A loss sample of 256 bundles detects 2% reliably, but an idle link then stayed degraded for 8 s (51 s for
  a host), which delayed failback in 12% of the simulator's seeds. A sample now ends after 1 s, so an idle
  link needs about 5% loss to be degraded.
- Routers dropped for every above-average tenant once 8 MB were queued at an overloaded shard. At peak the
  backlog after a takeover reached that, and 34,081 packets were dropped. Now 8 MB drops only an account
  with most of the frames, and 24 MB the others.
