# The tunnel's header

**Problem.** The host's data path is to move into the kernel, where a VM's 64 KB packet is encapsulated once and the NIC segments it. Two things in the
header of 0.6.0 prevent that. NICs segment only tunnels that they know. And the MAC covered each segment's length, sequence number and checksum, which
do not exist yet when a TC program signs. Hosts also need to send a connection number and two flags. The protocol changes only once, so all of it goes in now.

No real NIC was available. The statements on drivers come from a reading of Linux 6.1's source.

## Framing

| Option | Result |
|---|---|
| The custom header | ice segments it. mlx5 and bnxt do not, and software segmentation cost 0.48 us a segment in a prototype |
| VXLAN | 15 free bytes, too few for an attachment. Shards would need a directory of VMs |
| Geneve with an inner Ethernet header | bnxt segments it too. Within 100 bytes of overhead it has room for 59 bytes of fields, and there are 63 |
| Geneve with an IPv4 payload and one option | 72 bytes, with three fields in the VNI. Chosen |

Every type of datagram has the framing, so the hop's fields have one offset. Framing only the hosts' packets would have saved 8 bytes elsewhere, and given
routers and shards two layouts to parse.

Those 8 bytes came out of lookups, which were full already and now also carry the connection number. So their route has only as many entries as it uses.
A full-size packet fits with four. With more, with a number or as a referral, it travels in two IP fragments and leaves whole. That is rare: numbered packets
are small, and a flow's SYN brings the redirect that spares its data the lookup. A relayed delivery lost its trailer, which only repeated its destination.

**What failed.** The first variable-length lookup broke every referral, which kept its sender in the route's array with a length of 0. Unit tests passed;
23 scenarios and 58 of 400 seeds did not. Bit fields and anonymous unions would have named the stamp's shared bytes, but GCC 12 rejects designated
initializers that skip them.

## The port

| Option | Result |
|---|---|
| 6081 everywhere | OVN's Geneve socket has that port on a host. The agent could receive only through XDP, and a shard's workers need a port each |
| The configured ports | Chosen |

mlx5 looks only at the destination port of what it segments, and only a host's outbound packets need segmentation. So it is enough that the routers'
tunnel port, or `bgp.tunnel_port`, is 6081, which the operator can configure. Deliveries go to the agent's own port, and the host never binds 6081,
so another Geneve user there is unaffected. tcpdump decodes a datagram that has 6081 as either port.

## The MAC

| Option | What one captured segment permits, for 900 ms |
|---|---|
| Each segment's headers, as in 0.6.0 | Other bytes in that segment. A TC program cannot compute it |
| Only the fields that all segments share | Any amount of data, and a FIN |
| Those, and the large packet's sequence range and FIN | Other bytes within what the VM has just sent. Chosen |

Only a large packet has a range. Any other keeps the stricter MAC, less the transport checksum, which may still be partial. That checksum never stopped a
forgery, since a changed payload can keep its sum. So SYNs and DNS queries need no range, and their connection number uses the same 6 bytes.

The number is the attachment's move counter and a 48-bit counter. It does not fit in 64 bits, because a move counter can be a Unix time.

**Tests.** `RangeMacTest` compares the MAC with libsodium and mutates 400,000 segments. `EquivalenceTest` runs ranges through the XDP program.
