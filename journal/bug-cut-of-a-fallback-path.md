# An owner without routers and etcd lost its lookups

**Found by** a model tester of the core. During a drain, with etcd paused, an owner was cut from both routers. 42 and 44 of 500 idle connections stalled for the whole 8 s.

**Cause.** The buddy relayed the packets to the owner, which could not leave its slice, and sent their lookups to a router that it no longer reached.

**Fix.** A worker without a ready router sends a lookup directly to the slice's recorded owner. Nothing keeps a copy of it.

**On the BGP fabric** 18 of 54 flows lost every fragment likewise. There a worker sends its lookups directly while its uplink is silent or has no BGP session.
Always doing so was rejected, because the fabric's routes follow a failed owner's buddy without etcd, and the record does not.
The test is `test_owner_cut_from_the_border_looks_up_fragments_without_etcd`.

**Test.** `CutPathTest.HomeWithoutRoutersAndStoreStillLooksUpAFlow`.

## The fix bypassed working routers

**Found by** the simulator (seeds 4948, 10451 and 18012). A single crash or pause of a shard lost a lookup.

**Cause.** A router counts as ready only once it has reported routes. Until then lookups went directly to the failed owner, and no router kept a copy for the buddy.

**Fix.** A lookup goes directly only if the worker also has no healthy link to a router.

**Test.** `CutPathTest.LookupUsesARouterThatHasNotReportedItsRoutes`.

## Open: a cut from a host's relay

**Found by** the simulator (seed 41939). A host was still relayed after an earlier fault. A cut between the two shards then lost a reply, before a probe ended the relay.

**Attempt.** The first guess, that copies need a confirmation that 0.5.0 never sends, was wrong: the echo of a later probe through the relay is one.
A prototype in `HostOutput` kept each relayed delivery until that echo, and sent the unconfirmed ones again, with their original stamps, 20 ms after a change of path.
It delivered the test's reply, and passed the other 639 scenarios and 200 seeds.

It was not kept. When only the relay's echoes were lost, 82 of 500 replies arrived twice. It also replays packets that are already copies, which the guarantees exclude,
had no bound on its memory, and never ran in a real cluster. A fix along these lines has to bound the copies and count them in each packet's history.
`CutPathTest.CutFromTheRelayOfAHostLosesNoReply` is expected to fail.

Seed 103162 lost a reply in the same way, but its relay had started 0.8 s after the end of the losses: the verdict "lossy" waited for the next delivery. A relay now starts only at a probe that is itself lost.
