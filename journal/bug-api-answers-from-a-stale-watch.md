# The API answered from a watch that was behind

**Found by** model testers of the API and of the operator's procedures.

| Symptom | Cause |
|---|---|
| A revoked token wrote again for 1.3 s after a partition had healed | Any member's answer counted as contact, although the watch had not caught up |
| After the loss of one etcd member, an instance missed its own write | The write waited 1 s for the watch, and then gave up silently |
| After a restore an instance served lost records, and refused all writes for good | It kept them for a repair that only shards make |

**Fix.** The watch's own probe now confirms the state: once the watch has reached the revision of a linearizable read, the state has every
write before that read. The 10 s run from there. The client remembers the last revision that it has written or read, and each request waits
for it or fails with 503. That replaces six waits in the routes, and the API's own probes.

While etcd lacks a record that the instance has, it answers nothing. Once a shard follows the new etcd and none is ahead of it, the instance
writes back tokens, hosts and rules, and forgets the rest. Into a new cluster it writes nothing.

**Rejected.** Writing everything back. An instance can be as outdated as a partition is long, and an old slice record lets an old replica take over.
A tenant's record can name groups and a map that no longer exist.

**Cost.** Reads fail during a repair. If other programs write to the same etcd, the watch never reaches a probe's revision, so the API lists its keys every 5 s.

**Tests.** `test_api_consistency.py`.
