# A shard that had crashed earlier revived a revoked token

**Found by** a model tester of [the seed's fix](bug-restarted-shard-forgets-records.md), whose regression it is.

**Symptom.** A token and an allow rule were created after a backup, and removed after a shard's crash. The other machines were lost with etcd. After the restore, that shard wrote both back.

**Cause.** One seed cannot show whether it is the last state before the loss.

**Fix.** A seed restores at once only what restricts: revocations, deny rules and removals of allow rules. The rest follows once half of its members, and at least two,
have registered with their own seeds. A current one among them brings the revocation, which has the higher generation. A registration now has the restart count and the seed's incarnation for that.
The pinned copy is rewritten when it loses a record. Otherwise an ordinary restart of all shards, weeks later, would confirm the withheld token.

| Rejected | Why |
|---|---|
| Ignore the grants after a reset | The outdated shard may start before any reset, and two rebooted shards would cost a current seed its grants |
| Write them back as revoked | That would overwrite the same token in the current seeds |
| Trust a seed whose process saw etcd fail | A shard that is cut off sees that too, and one that is stopped just before etcd does not |
| Never restore a grant | Shards that have all restarted during the outage would lose every token |

**Cost.** If no shard has kept running and most have rebooted, the tokens and allow rules since the backup are lost, as in 0.7.0. Otherwise they return with the last registration that is needed,
and until then the deny rules apply without their exceptions.

**What stays.** Half of the shards can be outdated, with all others rebooted. No surviving record then differs from a cluster in which nothing was revoked.

**Tests.** `test_crashed_shard_that_starts_first_revives_no_grant`, `SeedTest.RevivesNoRevokedTokenBeforeTheReopening`, `SeedTest.RestoresGrantsOnceHalfOfTheMembersHaveResumed`, `ShardSaverTest.ForgetsTheGrantsThatTheStateHasLost`.
