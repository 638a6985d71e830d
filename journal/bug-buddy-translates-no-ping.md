# Without etcd, a buddy translated no ping or fragment

**Found by** a model tester of failover. An owner crashed while etcd was down. Pings and fragmented UDP flows stalled at once, and not after the lease.

**Cause.** Only the buddy's fast path translated. Its worker held everything else for an owner.

**Fix.** Once the owner has been silent for two thirds of `failover.max_packet_age`, the worker of a buddy with a lease reassembles fragments, and translates pings, datagrams and inbound ICMP
errors of live sessions. It changes no session, and reports to the owner that it has translated packets unseen. Before that time packets still wait, so an
ordinary takeover is unchanged.

It then also translates the whole packets that it holds. Seed 277 needed that: a buddy that was cut from a running owner kept a ping until it expired.

**Cost.** The fragments of the first 600 ms are lost if no takeover follows. TCP segments that need a worker, such as fragmented ones, still wait.

**Tests.** `BuddyTranslationTest.PingsAndFragmentsPassUntilTheLeaseEnds` and `test_buddy_translates_pings_while_the_owner_and_etcd_are_down`.

**Still open.** A model tester of the core found that the buddy relays no lookup either: after an add, 120 of 500 idle connections stalled at once. A relay needs
the owner's log barrier, and no fix was tried. `BuddyTranslationTest.LookupPassesWhileTheNewHomeHasNoOwner` is expected to fail.
