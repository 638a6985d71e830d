# Pages of sessions skipped some after a restart

**Found by** a model tester of the API. Release 0.7.0 has it too.

**How it showed.** All shards were killed and restarted between two pages of `GET /v1/sessions`. Up to 330 of 8,000 live sessions were on no page.

**Cause.** The cursor has a session's number, and starts its slice again in a new epoch. A restart keeps the epoch, but renumbers the sessions.

**Fix.** The cursor also has a random number of the owner's process, and starts the slice again if that has changed. Keeping the numbers was rejected, because the pinned entries do not have them.

**Cost.** Sessions repeat after a restart, as after a failover. A cursor of 0.7.0 repeats one slice.

**Test.** `test_session_pages_omit_nothing_after_all_shards_were_killed`.
