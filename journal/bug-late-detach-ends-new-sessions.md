# A late detach ended the sessions of the next attachment

**Found by** a model tester of the operator's tools. While a shard was cut from etcd, a VM was detached and attached again with `vm sign`. When the cut healed, 13 of its 80 new connections were lost.

**Cause.** Only a record in etcd exempted a VM from an earlier detach.

**Fix.** An attachment that the shard has observed, and that supersedes the record, does so too.

**Test.** `DetachTest.ShardThatCatchesUpKeepsTheSessionsOfAnUnrecordedAttachment`.
