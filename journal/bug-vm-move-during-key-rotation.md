# A move during a key rotation cut the VM off

**Found by** model testers of the hosts and of the operator's tools.

**Symptom.** After `key add`, a `vm move` failed and left the VM without a usable attachment. With all nodes but one shard reloaded, it succeeded, and that shard's connections stalled.

**Cause.** Every command signed with the newest key of the operator's file, also for the rollback, and one shard's answer counted as acceptance.

**Fix.** While the file has several keys, `vm attach`, `vm move` and `vm sign` ask the shards, the routers and the hosts concerned for their keys' ids, and take the newest
that all have. `vm refresh` fails while a node lacks the newest. Keeping the key of the current attachment would need no query, but a new VM has none,
and a move beside `vm refresh` could then keep the old key.

**Cost.** One query of each of those nodes for `vm refresh`, and for the other commands during a rotation. A silent node delays the command by 5 s.

**A wrong guess.** The first fix assumed that a silent node has the newest key. A model tester paused a shard that had not reloaded, moved a VM,
and 16 of 30 flows stalled. While a node does not say, the key is now no newer than those of the existing attachments. The oldest key would
not do: after `vm refresh`, the next `key prune` would cut the VM off.

**Tests.** `test_vm_moves_at_every_step_of_the_rotation`, `test_move_uses_no_key_that_a_silent_shard_may_lack`, `test_refresh_is_refused_while_a_shard_lacks_the_new_key`.

## Silent nodes

A model tester of the operator's tools found more faults in the treatment of a node that does not answer.

- `vm refresh` ignored it. A shard that had been down during step 2 returned with the old key, took its slices back, and 11 of 80 connections stalled. With several keys the command now fails until every shard and router answers.
- A retired shard in `operator.toml` counted as silent, so a move beside `vm refresh` kept the old key, and `key prune` cut the VM off. A removed shard's silence no longer counts. A first fix did not ask removed shards at all, so a running one could be added again without the key.
- Without etcd and without shards in `operator.toml`, the check passed on an empty list. That now counts as silence.

Tests: `test_refresh_is_refused_while_a_shard_is_down_unless_it_is_retired`, `test_move_uses_the_new_key_although_a_retired_shard_is_silent`.

## A node without the key in use

A shard that was retired and silent during the rotation could still be added with the old key. Its links worked, because the others kept that key, so `status` was healthy
while its slices dropped every packet. A machine restored from an old image had the same effect.

Nodes now report the ids of their keys, and hosts those of their attachments. `status` compares them, and reports `key_missing`. `operator.toml` need not list the hosts, so
`shard add` also requires the newest key that all other shards and routers have. Requiring all of their keys would refuse a correct shard during the last step of a rotation.

Tests: `test_shard_that_was_retired_during_a_rotation_is_not_added_with_the_old_key`, `test_status_names_the_nodes_that_lack_the_key_of_an_attachment`.
