# The restore procedure omitted a step

**Found by** a model tester of the operator's tools.

**Symptom.** A backup was taken while a shard was evacuated, and both shards that held its slices were retired later. After the manual's steps, all 40 new flows were refused.

**Cause.** A slice resets itself only if one of its replicas has restarted. Here neither does, and all other slices wait for this one's referrals.

**Fix.** The procedure now has the `slice reset` that this needs. An automatic reset would be unsafe: two shards that were removed by force may still run and renew each other's lease.

**Test.** `test_reset_of_slices_whose_replicas_were_both_retired_unblocks_new_flows` follows the new steps. The program is unchanged.
