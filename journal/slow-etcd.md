# A slow etcd counted as a dead one

**Problem.** With 450 ms for each of etcd's fsyncs, it kept its leader and answered every request, but often after more than 1 s.
Shards cancelled each request after 1 s. So after one crash no takeover had an outcome, no lease was renewed, and half of all flows stalled.
The watch's probes (1 s), a relay through another shard (500 ms) and the commands that poll `status` (600 ms) had the same fault.

| Option | Result, by reasoning |
|---|---|
| One timeout of 10 s | A request is repeated on other members until its timeout. A swap from a short false alarm would apply up to 10 s later, when etcd returns, and a call would hold 50 connections |
| Double the timeout after each expiry, as TCP does | An outage looks like slowness, so the recovery from every outage gets slower |
| A decaying maximum of all latencies | One pause of etcd lengthens the timeouts for a minute |
| Measure the latency with a harmless write (chosen) | Nothing changes while etcd is fast or dead |

**Rule.** A call that is unanswered after 250 ms starts a write whose condition is false, with a timeout of 10 s. Every timeout of the client
grows by three times its latency. The measurement repeats until it is fast or fails, and either resets the timeouts. It is a write because
a read is slow only while it waits behind one. The relay, which has no client, uses the latency of its last answer, also of a late one.

**Result.** With 600 ms for each fsync of three members, an independent client's requests took about 3 s. After a crash, the longest stall of an established flow
was 30 ms, and 10 of 787 connects failed, which had started within 2 s of the crash (one run).

**What stays.** A single `shardnat status` ends before it has a measurement, and so reports that etcd did not answer within its 600 ms.
A lease is renewed by one read at a time, so it lapses if a read takes over about half of `failover.lease`.

**Tests.** `SlowMemberTest` and `StoreOutageTest.BuddyTakesOverThroughAnotherShardWhileTheStoreIsSlow`.
