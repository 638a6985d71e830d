# Listing a large etcd

**Problem.** Eight shards that started together with 100,000 tenant records never started. Each asked for all keys in one
request with a timeout of 3 s. etcd's gateway needs longer to encode eight such answers, and goes on encoding after the
client has left, so each retry added work. A shard that got through would have listed everything again for its watch.

| Option | Result |
|---|---|
| A longer timeout | Not built. The next store size breaks it, and one answer blocks the client's only thread, which takeovers need. |
| Pages of 1,000 keys up to the end of the prefix | Not built. etcd visits every key of the requested range to count it, whatever the limit (etcd issue 11057), so the listing is quadratic. |
| Pages whose range also ends where the previous page's common key prefix ends | Chosen |
| etcd's gRPC API | Not built. Most of the remaining cost is probably the gateway's JSON, but it needs gRPC in the build. |

Each page goes straight into the state, so no response is kept. A shard now starts its watch first, and registers with a
listing that omits the tenants. Commands read only the tenants that they change.

The figures are from one etcd member on a 32-vCPU machine with a load average of 80 to 160 from compilers, so the
times are far above an idle machine's. A client wrote one key every 50 ms meanwhile; before the start it waited at most 17 to 138 ms.

| | Started | etcd's CPU | Other writes, median and worst | A shard's CPU and peak memory |
|---|---|---|---|---|
| 0.3.0, 8 shards, 100,000 records | 0 in 40 s | 133 s | 51 ms, 851 ms | |
| Paged, the same, two runs | 8 in 15.7 s and 25.2 s | 26 s, 36 s | 45 ms, 484 ms; 49 ms, 1,065 ms | 1.1 s, 49 MiB |
| Paged, 1 shard, 100,000, two runs | 5.1 s, 5.3 s | 3.1 s | 18 ms, 171 ms | 0.9 s, 49 MiB |
| Paged, 1 shard, 400,000, two runs | 19.3 s, 17.1 s | 13.1 s | 14 ms, 274 ms | 3.5 s, 127 MiB |

Time and memory are linear. I expected paging to shorten the other writes too. On that machine it did not; it only ends the overload.

## One changed record

A change copied the whole tenant table, and each worker and owned slice then went through all tenants. Tables are now chunks of
256 to 511 records that snapshots share, and a consumer asks for the difference from its previous snapshot, which skips shared
chunks. A change of a timeout still rebuilds a slice's timeout policy from all records.

## A new owner with many limits

The end-to-end test of the listings, with 20,000 capped tenants on three shards, once stayed unhealthy for 30 s. A new owner
applied all limits in one call, missed its heartbeats and was replaced, and so was the next. With the load average near 150,
one start caused 88 takeovers in 0.3.0, and 63 and 55 with paging. Applying 256 limits in each poll left none in a run beside the last.

## Sizes of requests

- Each placement change writes the whole map: 131 kB, plus 2 to 4 bytes for each previous holder of each bucket. It exceeds etcd's 1.5 MiB only if nearly every bucket has the maximum of 8.
- A transaction has at most 100 writes.
- An idle shard has one watch, reads once a second, and tests the quota every 5 s. It keeps up to 16 connections to each member, so that a takeover needs no TLS handshake.
- A shard lists all records at its start and after a member's failure, at 13 to 33 µs of etcd's CPU for each key.
