# An owner that was cut from a host and from all shards lost that host's replies

**Found by** the review of the [output paths](output-path.md), which listed it as not covered.

**Cause.** With no relay to ask, the owner took the host for dead. Its rewrites of the slice record kept the buddy from taking over.

**Fix.** An owner with a dead host and no link to any shard stops those rewrites. An owner that no buddy has acked in its epoch continues them,
so a pair that is cut in two changes owners at most once for a host that is really dead.

**Wrong guess.** It seemed that such a shard had to be unusable. That would stop the last running shard from taking over whenever a host is down.

**Cost.** An isolated owner loses its slices if any host that it knows is down. If the new owner of a cut pair is the one that is cut from the host, the loss lasts until either cut ends.

**Tests.** `OutputPathTest.ShardThatIsCutFromAHostAndFromAllShardsLosesItsSlices`, `ShardThatIsCutFromAHostLongAfterAllShardsLosesItsSlices` and `IsolatedOwnerTest`.

## That takeover took up to 4 s

**Found by** the simulator, in 20 of 28,500 seeds. Four waits added up: 1 s for the next probe of an idle host, 0.8 s until it counted as dead,
the buddy's 2 s for the next rewrite, and 0.25 s for witnesses.

**Fix.** The rewrites stop after three unanswered probes, since the other five only search for a relay. A false alarm costs nothing, because an echo resumes them
before the buddy's timeout. That timeout now grows only to 1.8 s, and an isolated worker probes every host each 500 ms. The sum is 2.85 s.
A timeout of 1.2 s without those probes was tried first. An isolated owner then lost its slices in a pause of 1.2 s, and `RefusalCountTest` failed.
A swap by the owner itself would be faster, but was not built: it would give the slice to a buddy that may be dead.

**Cost.** A slice without a link to its buddy writes to etcd 1.7 times a second, where it was 1.5. An isolated worker sends 4,000 probes a second to 2,000 hosts.

**Test.** `IsolatedOwnerTest.IsReplacedWithin3SecondsOfACutFromAnIdleHost`.
