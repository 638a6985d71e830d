# A takeover lost IPFIX events

**Found by** a model tester who checked a collector's events against the flows that servers saw. Release 0.7.0 has it too.

**How it showed.** After two kills of a shard, 48 flows had no create event and 100 no delete event. A cut of 2 s lost 66. The sequence numbers had no gap.

**Cause.** Only an owner exports, after up to 50 ms. Nobody exported what a failed owner had queued, what its buddy's takeover committed, or a creation that a returning owner had to repeat.

**Fix.** A follower keeps its events of the last 500 ms before its latest one, and exports them if it takes over. A repeated creation is exported at its commit. Both pass the log's queue, for their order, but not the disk.

**Rejected.** Exporting from both replicas, which doubles every event. Logging the repeated events too, because `whois` relies on the order of an endpoint's records.

**Cost.** After a takeover a collector gets up to 500 ms of events twice. A planned handoff repeats none. With a collector, a buddy copies each event once more, which was not measured.

**A wrong guess.** The tester's checker also missed about 1,000 events in a minute of faults. It expected a pair for each row of the history, but IPFIX follows the port, and a kept port has several sessions.

**Tests.** `FlowReporterTest.OnlyATakeoverExportsTheBuddysLastEvents`, `FlowLogTest.RepeatedExportIsNotLogged`.
