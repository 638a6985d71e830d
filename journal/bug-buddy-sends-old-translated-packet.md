# A buddy sent an owner's translated packet after its port had been reused

**Found by** the simulator, in one seed of 40,000. The fix for a [silent uplink without etcd](bug-silent-uplink-without-etcd.md) had caused it.

**Symptom.** The network held packets that an owner without an uplink had passed to its buddy. The buddy sent them after the quarantine, from ports that other flows had by then.

**Cause.** The buddy checks no session or lease for such a packet. It knew a message to be old only from a newer one of the same shard, and here it had none.

**Fix.** The owner adds its estimate of the buddy's clock, which their link gives it. The buddy drops the packet if that is `failover.max_packet_age` ago. That also covers
a pause or a freeze of the buddy. A lookup in the buddy's table would have dropped later fragments, and errors without a session.

**Test.** `OutputPathTest.BuddySendsNoTranslatedPacketThatTheNetworkHasDelayed`.
