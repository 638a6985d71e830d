# One data path

**Problem.** `fast_path.xdp = false` ran the translator in the workers, for drivers without XDP. That path needed its own overload control, which
parsed every datagram to share a socket among tenants, and still broke connections beyond its capacity. Tests ran in both modes, a quarter of the
simulator's seeds went to it, and every load run on several machines had measured it instead of the path that ships.

**Wrong guess.** The code said that generic XDP runs after GRO and so sees merged packets. The kernel turns GRO off on a device that has a generic program.

| Option | Result |
|---|---|
| Keep both paths, and give the second one credits too | Two admission mechanisms. Not built |
| Try driver mode, and fall back to generic mode on any error | An MTU that is too large would silently cost most of the speed. Rejected |
| Attach without a flag: driver mode if the driver has one, otherwise generic | One call, and a driver's refusal stays an error. Chosen |

An earlier trial on veth with two busy CPUs gave 700 to 760 Mbit/s in generic mode, 790 to 950 in driver mode and 680 to 990 without XDP. That shows
only the same magnitude.

**Cost.** Nodes need `CAP_BPF`, and an interface whose driver has XDP needs an MTU that the driver accepts with it. A generic program on a stacked device,
such as a macvlan, still sees what the lower device's GRO has merged.

**What stays.** A worker still runs the translator on datagrams from its socket: those that were fragmented, or arrived while another program had replaced
the node's. Nothing shares that socket among tenants.

## Load runs on several machines

They had XDP off for two reasons: an interface takes one program, and neither a signal nor the firewall stops it. Now each node has a network namespace
behind a veth pair on a bridge. It has a /32 and a default route, so all its traffic passes the machine's firewall. A silent crash deletes the pair.
The bridge floods nothing, or a lost router's replies would reach the other nodes' programs. Port ranges no longer identify nodes.

Only loopback stand-ins for machines have run this way. The extra hop through the machine's IP stack costs CPU time that no role's figure includes.

**Tests.** `test_shards_run_in_generic_mode_on_a_device_without_xdp`, `test_parts_run_separately_and_merge`.
