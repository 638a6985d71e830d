# A forced removal reset flows whose sessions were on other slices

**Found by** reasoning about referrals. The manual listed it as a limit.

**Symptom.** After `shard remove --force`, a flow that the shard had referred elsewhere got a RST once its host asked the new home.

**Cause.** The referral was the only record that led from the flow's bucket to its session.

**Fix.** After each change of the map or of its owner, a slice scans its sessions for those whose referrer has left the map, and reports them to their homes. It repeats that every second while one
exists. The home adds a referral that cannot create a session, so a late report is harmless: the target revokes the referral as usual.

**Rejected.** The new homes could wait until every slice has answered, as a reset slice does. But `--force` is used when shards are dead, and one more dead slice would then
stop admission everywhere. Naming the targets as previous holders fails for a bucket with more than eight targets.

**What stays.** A packet that reaches the new home before the report still finds no session. That lasts until both owners have the new map and reach each other, and
up to 1 s more. 0.5.0 neither sends nor accepts reports.

**Tests.** `ForcedRemovalTest.ReferredFlowsContinueAndTheirReferralsEndWithThem`. `ForcedRemovalTest.ReferredFlowContinuesBeforeItsTargetHasReportedIt` is expected to fail.
