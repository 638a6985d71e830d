# Without etcd, a buddy translated no ping or fragment

**Found by** a model tester of failover. An owner crashed while etcd was down. Pings and fragmented UDP flows stalled at once, and not after the lease.

**Cause.** Only the buddy's fast path translated. Its worker held everything else for an owner.

**Fix.** Once the owner has been silent for two thirds of `failover.max_packet_age`, the worker of a buddy with a lease reassembles fragments, and translates pings, datagrams and inbound ICMP
errors of live sessions. It changes no session, and reports to the owner that it has translated packets unseen. Before that time packets still wait, so an
ordinary takeover is unchanged.

It then also translates the whole packets that it holds. Seed 277 needed that: a buddy that was cut from a running owner kept a ping until it expired.

**Cost.** The fragments of the first 600 ms are lost if no takeover follows.

**Tests.** `BuddyTranslationTest.PingsAndFragmentsPassUntilTheLeaseEnds` and `test_buddy_translates_pings_while_the_owner_and_etcd_are_down`.

## Lookups, and connections outside the fast path

**Found by** a model tester of the core. After an add, 120 of 500 idle connections stalled at once, and so did those beyond `fast_path.session_capacity`.

**Wrong guess.** A relay seemed to need the owner's log barrier. Only a *confirmed* miss does. The first pass of a lookup concludes nothing, so even a deposed owner takes its steps.

**Fix.** The buddy takes those steps, and follows a referral without the right to create a session. It translates the same segments as the fast path: those of an open connection, except a SYN.
It tracks none, so the next owner probes the connections, as after any takeover.

**Tests.** `BuddyTranslationTest.LookupPassesWhileTheNewHomeHasNoOwner`, `Segment*WhicheverShardHasCrashed` and `ConnectionsBeyondTheFastPathsCapacityPassAndEndAfterTheirClose`.
