# Prior art

Two problems had to be settled before any code: where a packet goes while the set of servers changes, and how
a second machine gets per-flow state. Load balancers have answers to the first, and firewalls to the second.
A NAT has both, and one more: it *chooses* a public port, so two nodes that handle the same packet
independently get different answers, and neither answer can be recomputed.

Each section names what was read. The Maglev and Beamer papers themselves were not available, only the
abstract and the summaries listed.

## Placement

**Maglev.** Each backend derives a permutation of a prime-sized table from two hashes, and the backends take
turns claiming their next free entry. Shares differ by at most one entry and a lookup is one array access, but
a rebuild moves somewhat more entries than it must. A table over 100 times the backend count keeps the
imbalance within 1%.

- Taken: the table of 65,537 buckets, and the preference order.
- Left: rebuilding on each change. Every bucket that moves costs us relayed packets for as long as its oldest
  session lives, so the map is stored and edited instead of recomputed.
- Read: the [`Maglev` documentation of sozu](https://docs.rs/sozu-lib/2.1.0/sozu_lib/load_balancing/struct.Maglev.html),
  [a summary of the algorithm](https://www.cruxible.dev/learn/net19-maglev-hashing), and the sizing rule as
  [quoted on infinispan-dev](https://lists.jboss.org/archives/list/infinispan-dev@lists.jboss.org/message/UIEVT2ULCO7SFFEEKJNCJSOSFFIP5VPZ/attachment/2/attachment.html).

**Beamer.** The balancer keeps no flows. A server that gets a mid-connection packet for which it has no state
forwards it to another server that should have it.

- Taken: the node that has the state is the only record of where a flow lives. Hosts keep caches only.
- Read: the [abstract](https://www.usenix.org/conference/nsdi18/presentation/olteanu) (Olteanu et al., NSDI 2018) and
  the opening of [Adrian Colyer's summary](https://blog.acolyer.org/2018/05/03/stateless-datacenter-load-balancing-with-beamer/).

**GitHub's GLB.** Each table row names a primary and a secondary server, and the tunnel header carries the
secondary. The primary keeps SYNs and packets of its own connections and passes on the rest. A drain exchanges
the two columns. With two columns, only one server at a time may be draining or filling, and that state lasts as
long as the longest connection.

- Taken: the remaining route travels in the frame.
- Left: the limit of two. Connections here last hours and changes overlap, so a bucket has a list of previous holders.
- Left: "a SYN is new". UDP has no SYN, and a retransmitted SYN may already have a public port on the old
  home. Every first packet therefore visits the previous holders.
- Read: `docs/development/glb-hashing.md` and `second-chance-design.md` in `github/glb-director`.

## Replication

**SONiC DASH (SmartSwitch HA).** An active and a standby card form a pair. Only the active one decides about
new flows, and the standby tunnels packets to it. Replication is inline: the state change rides on the packet that
caused it, and does not count until the standby has acknowledged it. The goals are no downtime in a planned
switchover and under 2 s in a failure. When the pair is split, a card may run standalone, and conflicting flows are
merged afterwards on a best-effort basis. The design assumes that a packet's transformation is a function of
policy, and excludes random port selection.

- Taken: acknowledge before forwarding; a standby that relays and never decides.
- Left: standalone operation. Two bindings of one port cannot be merged, so an owner without a buddy refuses new
  flows, and recruits another buddy to keep that interval short.
- Left: the packet as the carrier. An ordered log also carries deletions, which no packet triggers.
- Read: sections 1 to 4 of `doc/smart-switch/high-availability/smart-switch-ha-hld.md` in `sonic-net/SONiC`.

**pfsync.** Firewalls multicast their state changes, and collapse several updates of one state into a message. The
protocol has no authentication. With `defer`, a connection's first packet waits for the peer's
acknowledgement or a timeout, and is sent in either case.

- Taken: queueing the first packet instead of dropping it.
- Left: sending on timeout, which creates exactly the session that a crash then loses.
- Read: OpenBSD's `pfsync(4)` (revision 1.23), and a later revision's paragraph on `defer` as
  [quoted on the OPNsense forum](https://forum.opnsense.org/index.php?topic=22362.0).

**conntrackd.** A daemon copies the kernel's connection table to a peer. Its FTFW mode has acknowledgements, a
window and a resend queue, but they protect the copy, and no packet waits for them. By default the peer keeps the
entries in a cache outside the kernel, which a failover script commits. Resynchronizing at startup is an option, off by
default, and a timed purge removes stale entries so that consecutive handovers do not clash.

- Taken: a window with retransmission over UDP.
- Left: a standby copy in another format, because takeover time then grows with the table. A buddy's table is the one
  that it will serve from. A snapshot is a condition of becoming a buddy, and epochs replace the timed purge.
- Read: the SYNC section of `conntrackd.conf(5)` in Debian's conntrackd 1.4.7.

## What these sources do not cover

None of them says when a port may be reused while a former owner could still be running. The lease, the
quarantine and the routers' epoch fence exist for that case, and `model/ownership.pml` checks the first two.
