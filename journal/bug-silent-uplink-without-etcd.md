# A silent uplink lost packets for as long as etcd was down

**Found by** the review of the output paths, which listed it as not covered.

**Cause.** An owner without an uplink leaves its slices by a handoff, which is a write to etcd. Until then its route outranked the buddy's.

**Fix.** If the handoff has not applied within `failover.ack_timeout`, an unusable owner announces the route that it uses during a handoff, which ranks below
the buddy's. It keeps granting the buddy's lease, so the buddy translates the established flows without a time limit.

**Gaps of that fix.** The buddy relays to the owner what only a worker translates, so first packets, pings and outbound fragments were still lost. On the BGP
fabric the exporter never lowered a generation, so both replicas had one metric and shared the traffic.

A demoted owner now exports the previous generation. An owner with a silent uplink sends what its worker has translated to the buddy (`kEgressPacket`),
which writes it to its own uplink. Letting the buddy translate pings and fragments would not have helped new flows.

**Tests.** `OutputPathTest.BuddyTranslatesForAnOwnerWithASilentUplinkWhileTheStoreIsDown`, `OwnerWithASilentUplinkSendsThroughItsBuddyWhileTheStoreIsDown` and
`test_buddy_outranks_an_owner_without_an_uplink_while_etcd_is_down`.
Each was later run with its fix reverted. The last passed without `kEgressPacket`, because its uplink dropped only pings. It now drops the owner's output too.
