# A prefix that was added again skipped the same-remote quarantine

**Found by** model testers of failover and of placement.

**Symptom.** After `shard drain`, `remove` and `add`, ports were reused towards the same server after 17 s instead of 65 s, and a
second tenant got the first one's late replies.

**Cause.** The list of released ports ends with its slice. The successor quarantined all ports, but only for `port_quarantine`. A reset
slice that the operator reopened had the same fault.

**Fix.** The quarantine of all ports lasts for `port_quarantine_same_remote`. `shard add` waited at most 60 s for it, and now waits
until it ends.

**Rejected.** Delaying the end of a drain covers neither a reset nor a slice that an earlier release removed. Counting from a removal
time in etcd would make P2 depend on the wall clocks of two machines.

**Cost.** Adding a prefix that was ever used takes 65 s instead of 15 s, and so does the first flow on a reopened slice.

**Tests.** `test_prefix_that_is_added_again_gets_no_flow_during_the_same_remote_quarantine`,
`test_prefix_that_is_added_again_reuses_no_port_early_towards_the_same_server` (0.5.0 reuses one after 7.6 s of 12) and
`test_reopened_slices_admit_no_flow_during_the_same_remote_quarantine`.
