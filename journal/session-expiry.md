# Expiry when either replica translates

## Problem

The owner no longer sees most packets. Its fast path, the buddy's and a failed router can each hide activity from it. Random seeds and the
scenarios showed four wrong results:

1. A buddy translated a datagram between its last activity report and the Delete, so a live flow lost its session.
2. A connection that closed through a buddy kept its session for two hours.
3. Every change of buddy, planned or not, restarted all timers. Under frequent crashes no session ever expired.
4. An outage of a host's only router let busy sessions expire, because the link state that had shown it was gone.

Only the chosen options were built.

## The race with the buddy

| Option | Why not |
|---|---|
| The buddy vetoes a Delete | A Delete could no longer be final at its commit |
| Each fast path stops at a deadline of its own | The buddy's deadline is late by the log's delay, which has no bound below the lease |
| Delete, and restore on a late report | The port is in quarantine and the flow log has its end |
| **Announce the expiry** | |

300 ms before the deadline the owner logs `is_expiring`, which leaves the session's packets to the owner's worker on both replicas. It deletes after
a report whose cycle began after that record's commit. This costs one record for each session that is not a closed connection, and delays nothing.

## What the buddy has seen

Reports carry each active session's idle time and sequence numbers, and whether a FIN, RST or DNS message passed. The owner then asks the VM.
The first report after a handoff is also how the fast path's state changes owner. Five defects hid closes:

- A connection that had answered a keepalive was not asked again after a later loss of a buddy.
- The buddy translated the VM's RST to a keepalive. It reached the server, and the owner asked for ever. A buddy now relays a bare RST from a VM.
- A counter of FINs wrapped at 256, and a checkpoint overwrote the buddy's own mark. The worker now keeps the time of each event.
- A buddy that was replaced within 500 ms of its predecessor was never asked.
- An overdue session's deadline came from each replica's own history. The record now carries it.

A replaced buddy keeps its table for 500 ms and makes a last report, and a handoff waits for that. Only a buddy that does not answer counts as lost.
My first version did not wait, so every failback, which hands over 1 ms after a replacement, still restarted all timers.

A CPU that has matched a session can write to its entry after the worker has given that to another session. Events carry the entry's version, so only
the packet time, the sequence numbers and the FIN counter can be wrong. The time is about right, the counter only causes events, and the numbers are ignored
until the handshake, whose ACK overwrites them. I therefore added no grace period.

## What the owner's fast path has seen

The audit found two reused tuples on a draining shard, with no fault near them. I first suspected that a false alarm had sent their RSTs through
the buddy, but no router had logged one. The hosts had the new map, so each RST came through the new home to the worker. Only events and timers
applied the fast path's sequence numbers, so the tracker was still at the handshake and rejected the RST. The worker now applies them before each
segment that it tracks. It then clears the VM's numbers if the segment is outbound, or a later event could move the tracker back to them.

## Outages

| Option | Why not |
|---|---|
| Any silent router is an outage for all | A dead redundant router would extend every session until it is unconfigured, and loss between hosts and routers stays invisible |
| Routers report hosts' losses | They would need state for each host |
| Expire only after the host confirms | A dead host would delay its sessions by the whole extension |
| **Ask the host, which answers only after an outage** | |

The host probes its router anyway. The query goes with the announcement, and the answer goes directly to the shard, so both avoid the routers.
A lost query loses the protection. The old signal for loss between the border and the routers has no successor.
At first a path's hold-down counted as an outage, and 1 seed in 9 then kept sessions long after healing.
