# A restarted shard forgot what etcd had lost

**Found by** a model tester of the operator's procedures, and by a model's review of the code.

**Symptoms.** A shard that had restarted during an outage of etcd aborted when an empty etcd started. If all had, the map, caps, rules and
allocations were gone. After the documented restore of a backup, stopped shards refused every new flow. `status --check` passed after both.

**Cause.** The workers started with the pinned copy of the records, but the watch started empty. So the next state lacked keys, nothing was
written back, and the next save overwrote the copy. The copy also omitted hosts, tokens, reservations and releases. No test saw it: the
simulator kept the watch across a restart, and the restore tests deleted the pinned tables.

**Fix.** The pinned copy has every table, and is the *seed* of the watch. After the first listing the builder merges it with the rules that
a running shard applies. Registrations are planned on that merged state, or an evacuation in the seed would outlast the resumption.
`status` reports `map_missing` for a slice that waits for a map that nobody has.

A seed can be days old, so it must lose against anything that was written after a restore:

| Record | Rule |
|---|---|
| Tenants, rules, intents | Their generation is now at least the time in milliseconds, as that of tokens and addresses already was. Microseconds would overflow the sum that peers compare. |
| A slice | A stored record that names an incarnation which the seed has never seen wins. If that slice is open, tables that would replace it are not used. |
| The map, slice ids, added prefixes, allocations | They refer to each other, so no merge of two branches is consistent. The shard discards the seed and the tables. A map lists the creation times of its last 1,024 versions, which shows a branch. |

A process that has resumed without etcd learns of such a conflict later. It marks its tables as obsolete and exits with an error, and the next one starts empty.

**A regression of this fix**, found by a model tester of the fixes. The restored cluster can go on without writing any record that contradicts the seed.
A shard that started after the reopening wrote a lost map back with its releases, which reset 16 to 37 of 200 new connections. It also revived a token and
an allow rule that were removed after its stop, and that the operator could not remove again, because the backup had neither. A seed from before a slice's reset now loses entirely:

- If the slice has been reopened, and the seed would repair the map, a token or a rule. The tables go too. At first any repair counted, and a model tester lost 200 of 200 connections by reopening three slices before two current shards had started.
- At once, if the seed shows that its shard had handed over all replicas. Others ran for longer, and no session is at stake.

A reset alone, or a later write to any open slice, is no such proof: one or two rebooted shards that start first would make all current shards discard their tables.
Leaving out only the grants would give a process that has resumed without etcd a state with fewer records than it has applied.

**Rejected.**

- Telling a later write by its revision. The point at which the histories part is not known.
- "The store has something newer and lacks something older" as the test for a branch. That is also true in the middle of another shard's repair.
- A hash of each map's contents as its identity. A drain that is repeated after the restore then looks like the lost one, and a lost undrain overwrites it.
- The same test for shards that kept running. One `shard add` just after a restore would make all current shards discard their tables.

**What failed.** At first the replicas of a resumed process wrote their slice records into the new cluster before the listing had finished. They now wait for it.

**The cost of saving.** Each write to etcd made every shard encode all records again, 71 ms with 600,000 past detaches. The saver now appends
the changed records, and rewrites the copy when it has grown by half. Concatenated protobuf messages parse as one, so the format is unchanged.
A copy of 0.7.0 has no reservations, so they are derived from the VM records that need a repair.

**Cost.** The copy is up to twice as large. A start reads the slices and the map once more. Wiping etcd no longer makes a new cluster, unless the pinned tables go too.

**What stays.** If no shard and no API instance survives, a backup has the old tokens and rules. A branch between maps that 0.7.0 wrote shows only in the slice ids.
Two more regressions have their own entries: [a shard that dropped all of its tables](bug-superseded-slice-discards-all-tables.md), and [a revived grant](bug-outdated-shard-revives-a-grant.md).

**Tests.** `test_saved_records.py`, `SeedTest`, `ShardSaverTest`, `RestartAndStoreLossTest`.
