# `status` was critical while traffic passed

**Found by** the exhaustive test of fault visibility. 13 of its faults, those that cut routers, were run again.

| Fault | Before | Now |
|---|---|---|
| Hosts reach only a router without routes, which forwards through its peer | Critical | A warning: a router counts if it has a working next hop to a ready one |
| Hosts reach one router, upstream the other, and the routers are cut apart | Recorded as a warning with no traffic | Not reproduced in one run: traffic passed, because shards now send directly |
| A one-way cut from the routers to upstream | Critical before traffic stops | Unchanged. A router cannot tell which direction loses its pings, and traffic stops when BGP times out |
| An owner is cut from all routers while etcd is down, and its buddy relays | Critical | The warning `slice_relayed`. The buddy's report does not say that routers use it, but theirs do |

**Tests.** `test_router_that_forwards_through_its_peer_is_only_a_warning` and `test_owner_that_is_served_through_its_buddy_is_not_critical`.

## Too low a severity

**Found by** model testers.

| State | Before | Now |
|---|---|---|
| A restarted shard lacks its slices | `--check` passed, so a rolling restart put most slices on one shard | The warning `failback_pending` |
| Every slice is closed | `healthy` was true, because the tests waited for it before they reopened the slices | False. The tests' own predicate makes that exception |
| Every open slice is in quarantine | The warning `ports_low` | The critical `ports_exhausted` |

**Cost.** Each step of a rolling restart waits for `failover.hold_down`.

**Tests.** `test_rolling_restart_gives_no_shard_most_slices` and `test_status_is_unhealthy_while_every_slice_is_closed_or_in_quarantine`.

`trace` had the same mistake, found by reading: it answered `no_route` for a relayed slice, whose new flows connect. The second test now covers it.

## The test of the rolling restart could time out

**Found by** a model fixer, who recorded how close each wait of the suite comes to its timeout. This one took 82 s of 90.

**Cause.** Four missed heartbeats, 60 ms, restart the hold-down of 60 s, as they should. So one stall of the test machine in the second half of any of the three waits failed the test.

**Fix.** The test's cluster tolerates 875 ms of silence. No shard fails in it, and its hold-down, timeout and bound are unchanged.
With a pause of 0.3 s injected 40 s into each wait, the old test timed out and the new one passed. The new one still fails on 0.5.0, where one shard owns 13 of 16 slices.
