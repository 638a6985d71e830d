# Ended sessions looked live after a crash

**Found by** a model tester of the API, and one who checked clients' records.

**How it showed.** While a shard's machine was away, 28 of 60 closed connections were listed as live and missing from the history. They later got the shard's return as their end. Idle UDP flows ended as `closed`.

**Cause.** A session that a former replica may translate keeps its port (`Session::has_ended`), and only its removal was logged. Lists did not look at the flag. A new flow on a dormant session's tuple ended it with the default reason.

**Fix.** The end (`kEnded`) and the release of the port (`kReleased`) are two records, and the usual case, with both at once, is still one. The history lists ends, and `whois` and IPFIX follow the port. A revoked Delete ends its session at the time of that Delete.
The next connection on a kept port is a session of its own. Lists omit ended sessions, and a dormant session that a new flow replaces ends as `idle_timeout`.

`Session::is_end_logged` takes the spare bit of the pinned entry, and travels as the value 2 of `has_ended`. Without it, a session that ended under 0.7.0 would never reach the history.

**Rejected.** Logging the end only at the release, with the earlier time: the session would be in no list for 20 minutes, and the time would have to survive restarts.

**A wrong guess.** The start of a kept port's next connection was at first not in snapshots, as a rare case. One minute of load with faults gave 65 rows with the first connection's start, so snapshots have it now.

**The next connection's start.** It was then kept in a map beside the table, and model testers found three holes. A restarted process gave 28 of 60 such rows the earlier start.
A snapshot had the starts after all sessions, so its receiver had already logged the earlier one, and `whois --at` gave that and no end for 16 of 40. Lists and `trace` did not use the map.

The start is now in the pinned entry (`Session::revival_delay`), and precedes every record that carries the session, in the same chunk. The entry had no free byte, so the rarely set end of a host's outage moved to a map instead.
Release 0.7.0 does not restore that field, and its ticks are too large to pass for a delay, so the tables' format stays. A revived session costs a snapshot 26 bytes, as before.

Rejected: raising `creation_tick`, which also says whether a former replica may hold the session, and preferring the latest start in `whois`, since a paused buddy's is late.

**Tests.** `test_session_that_keeps_its_port_after_a_crash_has_ended`, and `FlowReporterTest`.
