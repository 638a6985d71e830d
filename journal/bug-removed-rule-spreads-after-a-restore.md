# A removed allow rule spreads from an outdated shard

**Found by** a model tester of the restore's fixes. 0.7.0 shows it too. **It is open, and no fix was tried.**

**Symptom.** After a restore of etcd and `slice reopen`, a shard that had stopped before a rule's removal starts, and reaches etcd 5 s late. Every shard then admits what that rule allowed: 64 of 64 connections. `policy list` lacks the rule, and a rolling restart writes it to etcd.

**Cause (read).** Without etcd the workers start from the whole saved state, and `TenantSource` gives its rules to the peers. The check that holds grants back acts only on the watch's first state.

**Option.** A shard could give out no rule until it has read etcd. It would then also withhold a deny rule that only it has, so the filter must be that of the grants.

**Test.** None yet.
