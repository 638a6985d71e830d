# SIGTERM of two shards lost their sessions

**Found by** a model tester of the operator's tools. Of three shards one was draining, and the other two got SIGTERM together. Both exited at once, and 74 of
120 connections were lost. A cluster of two shards lost all.

**Cause.** With fewer than two other active shards the evacuation was refused, and nothing recorded that the shard was stopping. It exited as soon as the
slices that it owned were protected, by a buddy that was doing the same. Its own copies as a buddy did not count.

**Fix.** A stopping shard always records its evacuation, on the condition that one other member has not. The last one keeps trying until another starts.
With too few shards to replace it as the buddy, it exits once each slice with sessions has an owner that it hears and that is not evacuating.

So a shard of a pair now hands its slices over, where its buddy used to take over after the exit.

**Cost.** The last shard to stop waits for `process.shutdown_timeout` if it has sessions.

**Tests.** The first two of `test_shard_shutdown.py`.
