# A replaced shard's old process disabled its replacement

**Found by** a model tester of the operator's tools. A shard's machine hung, and the shard was started on another. When the old process ran again, the
replacement lost every role.

**Cause.** A link adopted whichever process had shaken hands last, so the two took each link from each other several times a second. Nothing ended the old one.

**Fix.** A link ignores an earlier incarnation while it hears the later one. It cannot ignore it for good, because a router's incarnation, or a shard's after
the loss of etcd, comes from a clock that can step back.

A process that sees a later registration of its shard logs `process_replaced` and exits. Its exit code is 0: the packaged unit restarts a failed process,
which would register again and depose the replacement.

**Tests.** `LinkSetTest.EarlierIncarnationGetsTheLinkOnlyWhileTheLaterOneIsSilent` and `test_replaced_process_exits_when_it_resumes`.
