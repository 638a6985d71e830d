# A killed shard lost its last log records

**Found by** a model tester who checked clients' records against `session history`.

**How it showed.** After SIGKILL of all shards, which is the documented step for a new protocol, the sessions that had ended in the last 50 ms were in no list, with exit code 0. After one shard's kill they were missing whenever another shard was down.

**Cause.** A worker's events wait up to 50 ms in a queue, which died with the process, while the session had already left the pinned table.

**Fix.** The queue is a pinned BPF array, and the next process continues it. It omits the coverage records that it inherits, because only the previous process knew whether its writes had failed.

A rerun of the checker with overlapping kills then missed 21 of 5,900 sessions. An owner without a buddy had ended them, with kept ports, and was killed before their commit. Their pinned entries already said that the end was logged.
An entry now also says that its record still waits (`Session::deferred_end`), and the next process logs it at its first commit, with a time that is exact to 100 ms.
The first version logged it on becoming the owner. A process that had been deposed while it was dead then made one session appear twice.

**Rejected.** Only reporting the gap. Every upgrade of the protocol would make the history incomplete until that time has left the retention, also in an idle cluster.
A mapped file in the log's directory would make a worker wait for a stalled disk.

**Cost.** 12 to 14 MB for each shard, and more above 8 workers, are always resident. Before, the queue took memory only for its backlog. A change of the number of workers or of `flow_log.log_destinations` discards what a killed process has queued.

**Open.** A power loss takes what the page cache held, up to about 30 s, and a killed buddy loses the deletions whose commit it had not yet heard of. The history misses that while the other log is missing too.
A gap for each unfinished segment would show both, but would also fail the history after every kill. `test_history_notices_records_that_a_power_loss_took` is expected to fail.
If the owner is killed too before it has seen the commit, and the buddy takes over, no log has them. One run with overlapping kills lost 23 IPFIX delete events and one row, probably so.
The buddy would have to pin its deferred events. `FlowReporterTest.RestartedBuddyLogsADeleteThatAwaitedItsCommit` is expected to fail.

**Tests.** `test_history_has_the_sessions_that_ended_just_before_all_shards_were_killed`, `FlowReporterTest.RestartLogsOnlyAnEndThatAwaitedItsCommit`, `EventQueueTest.NextQueueInTheSameMemoryHasTheUnreadEvents`.
