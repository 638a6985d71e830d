# Queries of a stalled flow log silenced a shard's admin API

**Found by** a model tester of the operator's tools, with a file system that blocked reads.

**Symptom.** After four runs of `session whois --at`, `status` called a working shard down, and `session list` failed.

**Cause.** Each query waited for the disk on one of the four handler threads.

**Fix.** At most three queries read at once. The command repeats a refused query for 5 s.

**Wrong guess.** The first fix let a fourth query wait 250 ms, and its refusal was final. A second tester then got `unknown` for 3 of 24 parallel queries on a slow disk.

**Test.** `test_queries_that_wait_for_the_disk_leave_the_status_available`, which blocks the reads with file leases.
