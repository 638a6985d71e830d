# Rule ids ended for good

**Found by** a model reviewer, by reading.

**Symptom.** Once a cluster had had 65,536 different rules, it accepted no new one, not even an urgent `deny`, however many had been removed.

**Cause.** A removed rule keeps its key, so that a restored etcd cannot revive it, and a new rule took the next id.

**Fix.** When all ids are used, a new rule takes the record that was removed first, and continues its generation. The limit is now on the rules in force.

| Option | Why not |
|---|---|
| Delete the keys of removed rules | Shards recognize an etcd that has lost data by a missing key |
| Reuse any removed id at once | A repeated `policy remove` would then remove the next rule |
| The oldest by generation | A generation comes from a client's clock. Two concurrent additions with one match must compete for the same record, and only etcd's revision keeps that record the oldest until it is written |

**Cost.** After 65,536 rules, a late repetition of a removal can hit the rule that has its id. That id is always the one that has been free for longest.

**Tests.** `RuleLimitTest`.
