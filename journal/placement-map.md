# The placement map: minimal moves, and releases outside the map

## Moving buckets

Every moved bucket costs a lookup hop for each of its new flows until the old home has no session
left in it, which can take hours. So the number of moved buckets matters more here than in a load
balancer. Both options were run on 65,537 buckets, adding one shard of four slices:

| Shards afterwards | Lower bound | Rebuild with Maglev | Move only the surplus | Time for the latter |
|---|---|---|---|---|
| 8 | 12.50% | 13.11% | 12.50% | 5.7 ms |
| 64 | 1.56% | 2.58% | 1.56% | 5.0 ms |
| 256 | 0.39% | 2.04% | 0.39% | 6.4 ms |

A rebuild moves five times too much at 256 shards, so the map is stored as an explicit table and
only the surplus moves. The price is that a host cannot compute the map from the member list: it
downloads 137 KB once.

The rebalancer prefers buckets with few previous holders. That at first made an undrain take a set of
buckets disjoint from the slice's old one, which doubled the buckets that need a lookup. A slice now first
takes back the buckets that it still holds.

## Deltas

The first deltas repeated the whole list of slices, which grew as hosts x shards. They now carry only
the slices that changed. Bytes per host for the drain of one shard:

| Shards | Whole slice list (simulated traffic) | Changed slices only (size of the encoding) |
|---|---|---|
| 64 | 6,300 | 2,766 |
| 256 | 15,300 | 895 |

## Removing previous holders

The starting design has each previous holder remove itself by rewriting the map, which makes a new
version. After adding the 64th shard, all 252 old slices are holders, of about four buckets each.

| | Writes | Bytes written | New map versions |
|---|---|---|---|
| Each holder rewrites the map (computed from its encoded size) | at least 252, all on one key | at least 34.6 MB, and that again to each of 64 watchers | at least 252 |
| Each holder writes a record of its own (encoded and counted) | at least 252, with no conflict | 5,450 | 0 |

We took the second. A release names the map version under which it was established, and is
conditional on the map's revision. It means the same as a miss that holds for every flow of the
bucket under that version, so the lookup's safety argument is unchanged. Shards overlay releases on
the map, and the next placement change folds them in. A release that races with that change is lost,
which is safe: the holder stays listed and releases again.

Hosts therefore never need the holders, and a version changes only when an operator acts. That
matters beyond bytes, because a slice that has heard of a version holds new flows until it has that
map.

## Who serves the map

The starting design has hosts pull from any shard. Hosts have no link to shards, so each chunk would
be relayed. Instead a router pulls one copy and serves its own hosts, with the same client and
server.

## The hash

SipHash-2-4 plus the table lookup takes 35 ns in a dependent loop. A host pays that once per packet,
next to microseconds for the TUN read and the send, and a shard only on a miss. We did not try a
weaker hash: tenants choose the input, and could aim at one slice if they could recover the key.
