# A shard reported a waiting first packet as finished

**Found by** a model tester of the core.

**Symptom.** One shard was stopped with SIGTERM, and another was killed 28 to 71 ms later. In 4 of 47 such faults one first ping was lost, which had been sent 1 to 2 ms before the kill. No counter rose.

**Cause.** A router discards its copy once the [echo](probes-and-replay.md#packets-that-died-with-a-process) says that the workers hold no packet from that time.
The worker took that time from when a packet entered its current queue. That is later than the packet's arrival if the worker read it late from the XDP program's queue,
or if it had first waited in another queue, as it does during a handoff. After such a wait of 2 ms, the router had no copy of a packet that still awaited its commit, and a crash lost it.
A handoff is not needed. It probably only makes the worker busier and the commits slower.

**Fix.** A packet's `TransitHistory` has its `arrival_time` at the shard, which every queue preserves. The wait queues and the hold queue keep those of their packets, and the worker reports the earliest.

**Cost.** 8 bytes, an insertion into a B-tree and a removal for each packet that waits; the time was not measured. The protocol is unchanged.

**Test.** Both cases of `WaitingPacketReplayTest` fail without the fix. A sweep of 200 kills up to 80 ms after an evacuation, each after a pause of the worker of up to 3 ms, lost packets in 26 runs, and now in none.

**Wrong guesses.** The first was that the copy goes to a replaced buddy. The same sweep without the pause lost nothing in 500 runs, because a simulated worker reads its input at once.

**Failed attempt.** The first fix reported `first_arrival_time`, which includes the age on earlier hops. Routers then keep copies for longer than needed, and 1 of 1,500 seeds failed (548):
a packet was counted as refused, and a 240 ms old copy from an earlier hop was delivered by another slice, on which a later packet had opened a session.
That seed was not analyzed further, so a long replay may be able to do the same without that change.
