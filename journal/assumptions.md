# Assumptions about etcd and the RFCs

The etcd client had run only against small stores, and the RFC table was written from memory. A
model that had written none of the code read it against the sources below.

## etcd

Sources: the repository etcd-io/etcd at v3.4.23, v3.5.0 and v3.6.5 (`embed/`, `v3rpc/key.go`,
`apply.go`, `quota.go`), its changelogs, the list of consistency bugs in `tests/robustness/README.md`,
excerpts of its issues 11826, 14997 and 20418, and "API guarantees" on etcd.io.

`etcd_test` ran against 3.4.23 and 3.4.16. Later, `etcd_test` (16 tests) and `tests/e2e` (128) passed unchanged with 3.5.16
from Debian 13. So they did with 3.5.30 from Debian unstable, but for one test that found an undocumented drop reason.
Both packages run on Debian 12 when unpacked with
`dpkg -x` and put first on `PATH`. **3.6 was not run**: neither Debian nor conda-forge has it. The gateway of 3.6.5 is configured
with the field names and omitted defaults that `etcd/messages.cc` expects.

### Finding 1: losing one member overloaded the others

After any error a watcher listed all keys, and a listing was hedged like any request: repeated every
200 ms for 3 s. The gateway takes 0.02 s to list 1,000 tenants, 0.12 s for 10,000, 0.53 s for 40,000
and 1.14 s for 80,000. All shards start on the first member, so they all list at once, time out and
list again.

Method: three members with two threads each and 64 watching clients on 7 CPUs. The first member is
killed, and 300 ms later one write is submitted. Whether that member was the leader was not controlled.

| Client | Tenants | The write took | Watchers that saw it |
|---|---|---|---|
| Before | 2,000 | 560 ms | All after 1.9 s |
| Before, three runs | 10,000 | 234, 3,367, 1,691 ms | 43, 12 and 23 of 64 after 20 s |
| After, three runs | 10,000 | 21, 9, 9 ms | All after 52, 30, 25 ms |

A takeover is such a write, so this could break the 3 s of P1.

| Option | Result |
|---|---|
| Delay each listing at random | Not built: the state would be stale for the whole delay, which is minutes at 256 shards. |
| Resume at the next revision | Not built: it misses a restored store whose revision has already caught up. |
| Resume at the last known write, verify that write, and list later at a random time | Chosen. A listing is no longer hedged; a hedged probe selects its member. |

### Other findings

| # | Assumption | Fact | Change |
|---|---|---|---|
| 2 | A read-only transaction is linearizable, so it may renew a lease. | 3.4.20 to 3.4.41 can return stale data after a member was paused (issue 20418). Debian's 3.4.23 is in that range. Not reproduced. | Such a transaction carries a deletion of a key that never exists, which sends it through the Raft log. It costs an fsync and no revision, and works over quota, where a put would not. |
| 3 | A watch never repeats an event. | Fixes for duplicated and rewound events are in 3.4.24 and 3.4.25. A shard would take an old event for data loss. Not reproduced. | `WatchCursor` drops them. |
| 4 | A watch on a healthy member makes progress. | etcd promises no bound. | A watch that is behind the previous probe's revision schedules a listing. |
| 5 | A failed transaction needs no message. | Over its quota etcd serves reads and watches but refuses every takeover, and no log named the cause. | The cause is logged every 10 s. The metric to alert on is `etcd_mvcc_db_total_size_in_bytes`, against `etcd_server_quota_backend_bytes`. |
| 6 | A rejection after one attempt means that nothing was written. | libcurl may itself repeat a request on a reused connection (from memory). No caller relied on it. | The flag is removed and the contract says so. |
| 7 | A change can be confirmed by reading it back. | If that listing failed, an applied change was reported as failed. | `ApplyChange` adds its writes to the state that it planned from. |
| 8 | A listing fits the 600 ms of `status`. | Barely, with 40,000 tenants. | A listing can leave out the tenants. |
| 9 | Any etcd 3.4 works. | With TLS, 3.4.16 hangs at the 251st watch; 3.4.23 served 400. With `--config-file` the gateway is off. After `auth enable` it refuses our certificates. | docs/requirements.md; the error for status 404 names the setting. |

### Confirmed, or left as it is

- The limit of 128 operations applies to conditions and to each branch separately. The largest
  transactions have 100 (tenants) and 68 (removing a shard of 64 slices).
- The map exceeds 1.5 MiB at about 7.3 previous holders for every bucket, by calculation. The command
  then fails with etcd's message and changes nothing.
- The gateway's 4 MiB limit on responses is gone in 3.4.23, which listed 80,000 keys.
- The probe covers what `require-leader` would, and a paused member too. Progress notifications are
  unused, so their bugs do not apply. A canceled watch leads to a listing, now tested.
- Every write is conditional, so a hedged or late duplicate changes nothing.
- Before 3.4.31 a slow watch can lose events in a compaction; see [bug-watch-loses-events.md](bug-watch-loses-events.md).
- The HTTP 500 "unexpected EOF" that once failed `cluster up` did not recur in 1,500 listings, and its
  cause is unknown. The retry stays.
- Every change lists all keys first, so setting N tenants' caps costs N²/200 key reads.

## RFCs

Sources: the requirement sections of RFCs 4787, 5382, 5508, 6888, 7857 and 6864; 5961 §3.2, 1624
equation 3, 1191 §4, 1812 §4.3.2.7, 8158 §4, and 7011 §8.4 and §10.3, in the mirror
Takashiidobe/ietf-rfcs.

| # | Finding | Change |
|---|---|---|
| 10 | An oversize multicast or broadcast packet got Fragmentation Needed, with that address as its source (1812 §4.3.2.7). | No ICMP error for any special-purpose destination. |
| 11 | All VMs of a host shared one limit of 10,000 Fragmentation Needed errors a second, so one tenant could stop the others' path MTU discovery (4787 REQ-13). | No limit towards VMs. An error is smaller than its cause and returns only to its sender. |
| 12 | Generated errors had DSCP 0 (5508 §7.7). | They copy the DSCP, without ECN. |

Every row of the table in docs/nat-behavior.md was compared with the text. Its REQ numbers were right. These were not:

| Row | Was | Is | Why |
|---|---|---|---|
| IP IDs stay unique | Yes | Partly | 6864 §5.3.1 covers replies too. |
| ICMP errors are translated | Yes | Partly | The quoted IP ID and MSS are not restored. That would need state for each packet. |
| 7857 §2 | Yes | Partly | Our state machine differs on purpose. |
| 6888 REQ-8 | No | Partly | Its exceptions a and c apply. |
| 5508 REQ-9 to REQ-11 | Partly | Yes | The stated gaps are optional. The real ones were findings 10 and 12. |
| 7857 §3, §8, §11 | Requirements | Permissions | |
| 7857 §4, §12; 8158; 7011 | Incomplete or absent | Added | |

No fault was found in the incremental checksum, the MSS clamp at odd offsets, the test of a RST's
sequence number, the format of Fragmentation Needed, or the IPFIX element ids, sizes, event values and
sequence numbers.
