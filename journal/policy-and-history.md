# Policy, `session delete` and `session history`

Tried as a cloud's operator would, 0.6.0 could not block port 25 except by hand on each host, ended sessions only by a detach, and could not say why a connection had died.

## Which rule decides

| Option | Result |
|---|---|
| The first match in the order of addition | An exception must be added before its rule, and a repeated write changes the order |
| Priorities | One more argument, and ties still need a rule |
| **The most specific match** | A rule's match is its identity, so an addition is idempotent and needs no order |

A lookup probes an ordered map once for each shape in use (tenant or default, prefix length, port or none), and costs one comparison without rules.
One record for all rules would be rewritten at each change, so each rule has a key. Keys are never deleted, so a removed rule keeps its key and a later
addition of that match reuses it.

Rules apply where a session is admitted, so XDP is unchanged. A denial waits for a log barrier like the other refusals: a deposed owner with an old rule
must not send an ICMP error for a flow that its successor has admitted. A shard that is cut from etcd gets rules from its peers, in the messages that carry tenants' records.

## End reasons

A session's 96 bytes have one spare bit. Nearly every session ends as `closed`, so a table keeps only the other reasons in a small map, from the decision until the commit.
The Delete record carries the reason, so that both replicas log it.

A deletion's first byte in the flow log had 3 bits of kind and 5 of protocol, for three protocols. With the top bit set it now has 5 bits of reason and 2 of protocol.
Records did not grow, and one decoder reads both versions.

## The search

An index by tenant would add 4 bytes to each record, and a small tenant's 160 records in a segment would cost 160 random reads instead of one sequential read of 32 MiB.
So the search scans, and compares the tenant before it decodes a record.

Both replicas log each deletion, a few milliseconds apart. Listing only the owner's records would be exact, but would lose them with its disk. So the caller merges all shards' records,
gives a session the time of its earliest one, and has each shard send 2 s more on both sides of a page.

A session that was live at a given time can end weeks later. Live sessions are logged hourly, so the search stops once 75 minutes of the log have had no record of a session that started in time.

The first search by time missed a session that had started 50 ms before `--to`: a deletion's start time comes from a rounded age. The search now allows for that second.

## The API's fuzzer

Its first run, 1.7 million inputs, found nothing, and its corpus showed why: no input had spelled a route (305 edges). The first byte now picks the route.

With that, 5 minutes under libFuzzer found nothing: 1.2 million inputs and 2,421 edges. Nor did the fuzzers of usage files (1.9 million, 1,875) and close notices (250,000, 5,054).
