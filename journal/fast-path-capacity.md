# A full fast-path table

**Problem.** `large-pair` with four workers broke 4,102 flows, and `worker_rate_limit` dropped 2.6M packets. Its 968,000 open flows seem to fit
in 1,048,576 entries, but closed sessions linger: at a quarter of the load, about 240,000 open flows had 335,000 sessions, and each shard holds all of them.
The fast path cannot tell a reply of a missing session from an unsolicited packet, so all such replies shared one token bucket.
A missing session was retried only when its state changed.

## Options

| Option | Result |
|---|---|
| No limit while sessions are missing | Not built: one flood would fill the worker's queue for all tenants. |
| A filter of the missing sessions | Not built: it is another table that can fill, and its matches still need a limit. |
| While sessions are missing, limit unmatched packets only if the worker lags by over 5 ms | Chosen. Workers already publish their progress. In `FastPathCapacityTest`, drops fell from 1,802 to 0. |
| Scan for missing sessions every second, while entries are free | Chosen. It also reuses the entries of a replaced table, which are freed after 500 ms. |
| A default of two entries for each port | Chosen. A /28 reserves 160 MiB instead of 80, and a /25 or larger 1.25 GiB. Local clusters of over two shards keep 80 MiB. |

## Measurements

`large-pair`, seed 1, with 8 s of warmup and 18 s of measurement, `--load-fraction 0.25` and a `worker_packet_rate` of 25,000.
The 32-vCPU VM had a load average of 70 to 185. The old code was built with g++ -O2, and the new with clang -O1.

| Code | Capacity | Valid | Broken flows | `worker_rate_limit` | Lost packets |
|---|---|---|---|---|---|
| Old | 262,144 | No, a probe 582 ms late | 587 | 658,943 | About 650,000 |
| New | 262,144 | No, generators stalled for 2 s | 14,267 | 73,371 | 554,411 |
| New | 262,144 | No, generators stalled for 7 s | 76,627 | 45,142 | 1.0M |
| New | 262,144 | Yes | 0 | 56,471 | 56,130 |
| New | 524,288, a quarter of the new default | No, a probe 22 ms late | 0 | 0 | 0 |

The valid run lost packets only around the restart and the pause, and failed the bound on late recoveries with 30 flows.
At full load six generators saturated, and most flows broke with either code. `worker_rate_limit` was 13,991 before and 0 after.
With 14 generators and default settings, the new code broke no flow and `worker_rate_limit` dropped nothing. That run was invalid, with probes up to
354 ms late. It lost 2,798 packets (`worker_queue_full` counted 3,831) and failed the bound on steady first packets. The old code did not run with 14.

Relayed replies were the other suspect. They have their own bucket, and the old code's losses lasted 13 s, whereas the one relay that I saw ended after 1 s.

## Limits

- A worker reports no progress in its first second, or beyond a packet that it holds, so the token buckets apply then.
- Without XDP the reported progress omits the socket's queue, so a slice with missing sessions is hardly limited.
- Replicated sessions compete equally with owned ones, and a worker cannot use another worker's free entries.

`FastPathCapacityTest.FirstPacketThatAwaitsABuddyLimitsNoOtherSession` pins the first limit. A worker could also publish how far it has read
its queue, for the fast path to use here. That [has since been built](bug-held-packet-limits-missing-sessions.md).

## Tenants' shares

**Problem.** Ports had fair shares and the tables had none. The default capacity covered the ports of two shards, but a survivor holds the sessions of three,
and the capacity has a maximum. One tenant without a cap could then fill the tables, and every tenant was refused as `table_full`.

A tenant now gets a session while it holds fewer than 32 times the room that remains, on the owner's worker and on the buddy's. Each worker counts the
sessions of all its tables by tenant, and its acks list the tenants that are over their share. A tenant with under 1/128 of the tables is exempt, which bounds the list.
The default capacity rose from two sessions for each port to three, and then to four (below). Each step costs 8 MiB of index for each 8 addresses.

The alternatives were rejected by calculation:

| Option | Why not |
|---|---|
| The ack carries the free room, and the owner compares it with the tenant's sessions in the slice | A tenant that fills one slice after another leaves 1/9 of the room each time, so eight tables leave nothing. `ShareCoversAllTablesOfTheOwnerAndOfTheBuddy` has that order |
| The ports' factor of 8 | A lone tenant gets 83% of the capacity, and needs 87.5% to reach its share of the ports. With 32 it gets 91%, and leaves 2.8% |
| The reserved sixteenth counts as room | A tenant with under half of the tables would never be over its share |
| Shares alone, with two sessions for each port | Sessions are never evicted. A tenant with its share of the ports before a failure has 131% of a survivor's capacity after it, and a snapshot may reach 125% |
| Keeping room for a failure free at any capacity | A survivor can need twice its earlier sessions, so a lone tenant would get half of the tables |

**What remains.** With fewer sessions for each port, the sessions from before a failure can exceed a survivor's tables, whoever holds them.
The slices that use those tables then refuse new flows until sessions end or the shard returns.

Three sessions for each port can be too few as well, because the new buddies are not spread evenly. After one of four simulated shards failed, a survivor had replicas
of 13 of the 16 slices, and all 13 refused another tenant. With one slice for each shard it had all 4. Four sessions for each port sufficed for the 16 slices.
That is now the default. Other cluster sizes were not tried. [A later fix](bug-failover-overfills-the-tables.md) lets the tables hold any single failure.
