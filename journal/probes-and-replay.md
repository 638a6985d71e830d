# Probes and replay on the routed data path

A router sends to shards, and a host sends to routers. Both keep a copy of each packet until the next hop has it, and both must notice
a dead next hop. `tunnel::NextHopMonitor` does that once for both.

## Counts for each round, not for each queue

The design lets an echo confirm what came before its probe on the same receive queue. That needs one probe for each queue, or the sender
has to know the receiver's hash. Instead, a sender numbers *rounds*: each datagram carries the current number, and a probe ends the round.
The next hop counts the datagrams of each round on each CPU, and an echo reports the sums of the last 8 rounds. A round has arrived when
the two counts are equal, whichever queues its datagrams took, so one probe serves any number of queues and ECMP paths. A datagram that
a probe has overtaken is confirmed by a later echo.

## Packets that died with a process

The kernel answers probes, so an echo does not say that the worker has handled a first packet. Each datagram has one of 32 classes, and
the echo has a mask of the classes in which a datagram went to the worker, and the worker's lag. When a process dies, only those classes of
the rounds within the lag are replayed. Without classes, one SYN would make a whole round of established traffic a duplicate.

Without XDP, a datagram in the socket of a stopped worker is not counted while another worker still answers probes. Its round looked like
congestion, and the copy was discarded. A short round is now kept, and counts as no loss, until the workers have finished it.

The lag is on the shard's clock. In a seed with 2% drift, a killed worker therefore seemed to advance, and a SYN-ACK that it held was lost. The sender now adds a sixteenth.

The program stops answering 60 ms after its worker's last heartbeat.

## Copies of one packet

Each hop replays a packet at most once, but its hops had no bound. In one seed of about a thousand, repeated pauses of all shards met a lookup that restarted and was
referred several times, and the packet left 20 times. Its header now counts the copies that were kept of it, and later hops keep none.

## A failure is relative

A next hop is down when it is overdue *while others answer*. A timeout alone fires on every stall of the sender, which then flips all of
its routes and replays everything. If nobody answers, nothing changes.

## An incomplete round is not always replayed

The first version replayed every round whose count stayed short. In `tier_mixed` on a machine with too few idle CPUs, 24% of the frames were
copies: one dropped packet repeated a millisecond of traffic, which dropped more. A count cannot say which packet is missing. Now a short
round is replayed only if the probe before or after it was lost too, which is how an outage looks. So random loss between a router and a
shard is not repaired, where a link of the linked path repairs it. The gain was not measured on a quiet machine.

That was not enough, because a full receive ring drops probes too. With 500,000 packets/s offered, a router sent 77,000 to 115,000 copies/s.
Now a path gets no replay while its last sample of 250 ms lost over 2% of its datagrams, and at least 100. Only an echo's count proves such a
loss, so a stall does not turn replays off. A budget of copies would have: false alarms on a busy machine could use it up before a real crash.
The cost is that a shard that dies while it is overloaded loses about 7 ms of packets.
