# The BGP fabric

An operator with a BGP underlay should not need a tier of routers. The shard's XDP program already took plain replies, so what was
missing is an address for each slice, and a way to say "this record version, this role" in BGP.

| Question | Options | Chosen |
|---|---|---|
| Rank | A fixed MED for each role, or one from the record's generation | The generation. BIRD keeps announcing a paused owner, so its successor must outrank it without its help |
| Where the routes point | A TUN device that disappears with the process, or `lo` | `lo`. The XDP program outlives a crash too, so established flows lose nothing, and the takeover outranks the routes |
| Which table | Main, or one of their own | Their own. In the main table a shard's lookup for a slice that it announces would never leave the machine |
| A host without a map, or with a removed slice | The whole tunnel prefix from every shard, or with the route of the map's first slice | With that route; its shard readdresses the packet, as a router does. The first option came first, and a killed process then kept its ECMP share for ever |
| Without XDP | Read a TUN device and dispatch to the workers, or refuse | Refuse at start |

A buddy starts each epoch with generation 0, so that it never outranks an owner that has not yet seen a write. Routers compare the epoch first.
A MED has no room for both, so the exporter never lowers a slice's generation.

## Measurements

The local cluster with four shards, 16 UDP flows that send every 4 ms each way, three runs each, clang -O1, on a shared 32-core machine at a load average of about 80.

| Fault of one shard | BGP: longest gap | Lost | Routers: longest gap | Lost |
|---|---|---|---|---|
| Machine | 28, 35, 54 ms | 38, 24, 48 | 8, 10, 11 ms | 0 |
| Process killed | 7, 7, 10 ms | 0 | 7, 8, 27 ms | 0 |
| Process paused | 4, 4, 5 ms | 0 | 6, 8, 12 ms | 0 |

## Not covered

- A shard does not know whether its BGP session is up. If BIRD alone stops, the buddy translates and relays first packets for as long, and `status` is healthy.
- A crashed process that is never restarted keeps its routes. They are outranked, unless their slice is removed, and a larger slice gets its public prefix, or another the whole tunnel prefix.
- The simulator, the audit and `shardnat load` use routers only.
