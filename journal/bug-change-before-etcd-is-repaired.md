# A change of placement forked an etcd that had lost data

**Found by** the simulator, when its operator left out the wait in the replacement procedure. The manual listed it as a limit.

**Symptom.** `shard add` on an empty or restored etcd, before the shards had written their records back, succeeded and gave the new shard
slice ids that were in use. Sessions of those slices could be lost.

**Cause.** The commands planned from etcd alone.

**Fix.** `shard add`, `drain`, `undrain`, `evacuate`, `remove` and `slice reset` first ask the nodes. They wait, and then fail, while a shard is
ahead of etcd, or while etcd lacks a map version or slice that a node reported. Routers count too, because an empty etcd names no shard
and `operator.toml` need not. The nodes are asked before etcd is read, so the check also covers an etcd that returns in between.

**Cost.** Each of these changes takes one query of all nodes, up to 0.6 s if one is silent.

**What stays.** If no node that the command reaches has seen the lost records, it cannot know of them; see [etcd-data-loss.md](etcd-data-loss.md).

**Test.** `test_shard_is_not_added_before_the_others_have_repaired_etcd`.

## Tenants, reopenings and VMs

**Found by** reading, and by a model tester of the operator's commands. `tenant set --session-cap 300` on an empty etcd exited with 0, and the cap was 200 again after the
repair, because the shards' record had the higher generation. With equal generations the tester saw the change erase the tenant's other settings.

**Fix.** `tenant set` and `slice reopen`, whose records are ordered by generation, have the same check.

The VM commands other than [`vm refresh`](bug-vm-refresh-undoes-detach.md) do not, so that a move does not wait for it. Their records are merged by the time of the write, and a forced detach on the empty etcd outlasted the repair.

**Test.** `test_change_that_succeeds_before_etcd_is_repaired_is_kept`.
