# A shard with a lossy uplink or path to a host kept its slices

**Found by** a model tester of the core, in a random soak. The MTU case was listed as not covered in [the output path's check](output-path.md).

**Symptom.** While a shard's uplink flapped (0.25 s down, 0.1 s up), its flows lost about 60% of their datagrams, TCP stalled for the whole
fault, and `status --check` passed. The same held for the path to one host, and for a path that dropped only large datagrams.

**Cause.** Both monitors reacted only to consecutive lost probes, and one answer undid that. All probes were small.

**Fix.** `LossDetector` calls a path lossy after three separate bursts of losses in 32 probes, until 32 in a row are answered. A lossy uplink makes
the shard impaired, which ranks above a silent one. `tunnel::PathQuality` did not fit: its samples need a probe every 20 ms or less.

For a host, loss alone proves nothing, because every shard would relay an overloaded host in user space. So after a loss each probe also goes through
another shard, and only a probe that was answered there alone counts. One that was answered only directly resets the count.
A quarter of the probes to hosts have the size of a full delivery, which turns an MTU fault into such a loss.

**Cost.** A gateway that limits pings, or whose round trip varies around 100 ms, makes a shard impaired. Probes to hosts average about 400 bytes
more. With 1,500 hosts or more, probes are up to 7.5 times rarer, and the verdict as much later.

[A later fix](bug-probes-miss-selective-loss.md) varies the source port of the probes, and the size of the pings.

**Tests.** `LossyOutputTest` and `OutputMtuTest`. Before the fix the first lost 845 to 2,150 packets in 30 s, and the second all 2,000.

**A fault of the fix.** A model tester let the shared gateway ignore 5% of its pings. Shards became impaired in turn, and slices gathered on few of
them. Pings cannot tell that from real loss, so an uplink must now lose 10 of 32. Lighter real loss therefore moves no slice.
Test: `UplinkMonitorTest.GatewayThatIgnoresEveryFifthPingIsHealthy`. That threshold was [not enough](bug-shared-uplink-fault.md).
