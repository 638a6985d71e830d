# Full disks stopped billing

**Found by** a model tester of the usage ledger's fixes. Release 0.7.0 did not have it.

**How it showed.** With the usage disks of all shards full, the cursor answered 503 for minutes whose files had two intact copies. Equal disks fill together, and the operator could not export the counts before freeing space.

**Cause.** A seal wrote twice: the ledger to at least one shard, and a copy of each file of an ended process as its pin. The tester saw only the first.

**Fix.** A shard that cannot write the ledger keeps it in memory, and saves it when the disk allows. etcd has it by then. A pin is a hard link, which needs no block, because no usage file is changed in place.

**Rejected.** Skipping the pins while all shards answer, which fails again as soon as one is down.

**Cost.** While no shard has saved the ledger, a loss of etcd's data together with a restart of all shards loses the latest seals. A pin shares the damage of its file, and the other holder restores both.
Minutes whose counts no disk could take are still not sealed.

**Test.** `test_minute_is_sealed_although_all_disks_are_full`.
