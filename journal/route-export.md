# Exported routes and the uplink's health

**Problem.** A router counted its uplink as working whenever its TUN device existed. With its BGP session ended, it still wrote
every outbound packet to a kernel that had no default route. It also had one kernel route for each prefix, which both delivered
replies and was exported by BIRD, so a withdrawal dropped the replies that upstream was still sending. And it remembered which
routes it had added, so it never restored those that the kernel removed with a downed device. No test had noticed: the local
cluster used an upstream peer or static routes, and the deployment test only restarted services under a TCP download.

## Two routes for each prefix

| Option | Result |
|---|---|
| Exported routes in their own kernel table | BIRD needs a second kernel protocol, a second table and a pipe, and every deployed `bird.conf` must change. |
| Forwarding routes in their own table, behind a policy rule | The rule outlives a crash, and systemd-networkd deletes foreign rules. |
| Telling BIRD through its control socket | Ties the product to one daemon, and a crashed router would stay announced. |
| **Both in the main table, with different protocols** | BIRD does not learn `proto kernel`. Existing configurations work unchanged, and both routes vanish with the device. |

Only the last was built. `io::RouteExporter` keeps no state: every 200 ms it lists the device's routes and applies the difference.
The kernel filters that listing but walks its whole table, so a router should take a default route from upstream, not a full table.

A stopping router used to forward for a fixed second. It now forwards for `uplink.route_propagation`, which already said how
slow upstream may be. Waiting until no reply arrives would never end behind a static route or under a port scan.

## Detecting a lost uplink

| Option | Result |
|---|---|
| Look for a default route | Misses `ip_forward=0`, policy rules and routers that have only specific routes. |
| Ask BIRD for the session's state | Misses the same, and static uplinks. |
| Send probes | Needs a responder beyond the border router, whose failure would hit all routers at once. BFD already probes the link. |
| **Ask the kernel to route a packet from the TUN device** | One `RTM_GETROUTE` with an input interface and a public source takes the path of a real packet. |

A management default route would still satisfy the lookup, hence `uplink.interface`. The verdict only chooses among routers. If no
router has an uplink, each keeps its routes exported and writes to its own device, so a wrong verdict costs nothing but a warning.

## Measured

The longest gap of 32 UDP flows with a message every 50 ms, with BIRD 2.0.12 and the guide's files, on a 32-vCPU VM whose load
average was over 100. Changes of routes in any namespace of that machine sometimes waited for about a second.

| Fault of one router | Gap in each run, s |
|---|---|
| The border router ends the BGP session | 0.16, 0.20 |
| The uplink interface goes down | 0.26, 0.53 |
| The uplink goes silent, which BFD detects | 0.52, 0.61 |
| `ip_forward=0` | 0.38, 0.52, 1.42 |
| The TUN device goes down | 1.10, 1.29, 1.80 |

The last is the slowest, probably because the kernel sends no notification for the routes of a downed device, so that BIRD needs
its next scan. After an outage of over 1.4 s, TCP's backoff makes the gap 3.3 s, so the tests bound the outage with the UDP flows.

A fault of the test network first looked like one of the product: removing one port from a Linux bridge changed the bridge's MAC
address, which ended the other router's BFD session too.
