# `session whois --at` named the wrong tenant

**Found by** a model tester of the operator's tools.

**Symptom.** A shard was paused for 75 s while sessions that it held as buddy expired. Their ports passed the quarantine and went to
another tenant. After the shard had resumed, a query for a time in the pause named the previous tenant, and exited 0.

**Cause.** A record has the time at which the replica applies it. The resumed buddy took the deletions from its socket and logged them
75 s late, so its log showed the old sessions as bound throughout. The reader trusted any pair of a creation and a deletion, and the
command took the first `bound` although other shards contradicted it.

**Fix.** The lease already says how long a table is safe: no port in it is reused before the lease ends. Only a replica with a lease
now writes coverage, and the reader ignores a record unless its table has coverage at that time or later. Two logs that name different
tenants give `unknown`.

Logs of 0.5.0 can have coverage that a resumed buddy wrote without a lease. There, a run of coverage records after an interruption
counts only if it lasts longer than a lease, which a replaced replica's cannot.

**Rejected.** Comparing the shards' answers is not enough, because the stale log can be the only one that answers. The owner's time in
each log record would change the protocol, and would not help with files that exist.

**Cost.** A learner that never became a buddy no longer attributes the sessions of its snapshot. Four unit tests expected `bound`
from a log with no coverage at all, and now write a coverage record too.

**Tests.** `test_resumed_buddy_does_not_attribute_reused_ports_to_their_previous_tenant`, and for old files
`WhoisTest.RecordsThatAReplacedBuddyWritesOnResumptionAttributeNothing`.
