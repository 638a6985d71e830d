# The shard's side of a close

## Problem

The owner tracked TCP sequence numbers and DNS ids to find out that a flow had ended. It saw segments split between two replicas, reordered and
repeated, so it asked the host with a keepalive whenever it was in doubt. That had four wrong results:

| Result | Cause |
|---|---|
| A live connection lost its session (seed 307638707) | A duplicate of the tuple's previous SYN followed the next one, so the SYN-ACK matched nothing. With the VM's ACK lost, the session expired as an unanswered connect. `LateDuplicateTest` failed for 5 of 24 orders after a crash |
| A tenant at two thirds of its cap lost 54% of its DNS queries after a crash | A new owner could not know which queries were answered, and gave all the UDP timeout |
| A crash with 2M sessions cost over 20 s of saturated workers | One keepalive for each inherited connection, and a second one later |
| Closed connections kept their sessions for hours | The doubt outlived the host's entry |

Now [the host decides](host-close-rule.md), and the shard knows nothing of TCP. The SYN-ACK needs no worker and no second commit, and no FIN or RST makes an event.

## A notice must not end the tuple's next connection

The host repeats a notice until it has an ack, so one can arrive at any time. These were compared in a model, and only the last has no violation:

| Option | Counterexample |
|---|---|
| End the session unless it has had a packet after the notice's time | The buddy translates the next SYN while the Delete commits |
| The host holds a reusing SYN until the ack | A duplicate of the acked notice |
| **The session stores the connection's number, and the owner commits a higher one before it translates that packet** | |

`model/close_notice.pml` checks it with two connections in CI (0.9M states), and once with three (17.6M, hash-compacted), and each of its 13 rules has a violation without it.

XDP cannot read a number of 12 bytes atomically. It compares a fingerprint of 8 bytes for equality instead, which also leaves lower numbers to the worker. Those are late duplicates.

## Finding the session

| Option | Why not |
|---|---|
| The host walks the previous holders | Its map may be stale, and it knows no referral |
| A second lookup for batches of notices | It would repeat the rules for map versions, summaries, referrals and their recovery |
| **A batch goes to the flows' slice, and a notice that misses continues as a packet** | |

The packet is an ICMP error that names the flow, so every existing rule applies to it. The home acks a miss where it would send a RST, which needs confirmed
misses and a barrier. A hit costs one hash lookup and one Delete. Acks are [merged for each host](connection-budget.md).

## A session that a deposed replica may still translate

Its port must stay with its flow for that lease, or the tuple's next connection could get two ports.

| Option | Why not |
|---|---|
| Withhold the ack until the lease ends | Closed sessions would count against the cap for up to twice their time. At two thirds of a cap that refuses flows for 5 s after each crash (computed) |
| **Mark it as ended** | |

An ended session leaves the cap and translates nothing. The flow's next first packet passes admission and revives it. It is deleted one lease after its end at the latest,
because leases are granted in the log's order. My first bound was the last takeover that preceded the end, which is wrong if the buddy is replaced between the end and the next takeover.

The same mark fixed a forgotten detach. A change of buddy revokes the uncommitted Deletes, and had given those sessions their idle timers back. They now return as ended.
Marking every session at its Delete would be simpler, but the ledger would then get a grant back before the commit.

## Timeouts

They were first a message of their own before each answer to a hello. In the answer itself they cost no datagram, and an accepted VM cannot lack them.

## The price

An unanswered connect now has the established timeout on the shard, so it stays that long if its host dies, as that host's open connections do.
A closed connection keeps its session while its host reaches no router.

A notice about a flow that has not closed (an unanswered connect, an answered DNS query, a half-closed
connection) waits for the timeout plus `failover.max_packet_age`. Without that, a reply that the gateway
had translated just before the timeout crossed the notice, and its flow lost the session (seeds 3232 and 3312).

## A SYN that its notice has passed

Such a SYN opened a session that no host knew. The network had held it until after a failover (seeds 100822, 2007388), or it had waited for admission behind other flows while its
retransmission connected and closed (2257, 2002604, with a `max_packet_age` below the 900 ms of that wait). The checker had an excuse for the first kind.

| Option | Why not |
|---|---|
| A tombstone for each ended session | It covers a bounded delay, costs an entry for each connection, and misses a notice that found no session |
| The host repeats the notice of a retransmitted SYN until the maximum segment lifetime | A crawler's unanswered connects would fill its share of the host's table |
| A floor of connection numbers for each VM | A retransmitted SYN keeps its number for two minutes |
| **The host's clock** | |

A notice is sent more than `max_packet_age` after the flow's last SYN, so its send stamp proves that SYN stale. The owner logs the stamp with the VM's location before it acks,
a snapshot has the stamps of all VMs heard in the last two minutes, and admission checks the SYN's stamp again after any wait or lookup. It costs a record of 33 bytes for each message of notices.
A home slice does not see a notice that follows a redirect, and then relies on the VM's other datagrams.
