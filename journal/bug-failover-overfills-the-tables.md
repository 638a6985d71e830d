# A failover overfilled the session tables

**Found by** a model developer, in the simulator. The case of 16 workers was seen once in a load run.

**Symptom.** If the ports exceed `fast_path.session_capacity`, as after `address add`, one tenant can fill 91% of each table. After one failure, a survivor then refused every tenant as `table_full`,
or had no room for the snapshot, and the slice stayed without a buddy.

**Causes.** A snapshot could reach only 125% of the capacity. Admission ended at 94%, whoever held the sessions. And the default capacity was divided by all workers, although a shard's four slices use at most four.

## Fix

- **The index holds twice the capacity.** The new replicas after a failure are those of one shard, which had no more than the capacity. So each survivor has room for all of them, whatever the addresses, the tenants and the choice of buddies.
- **A table that arrives or leaves does not take the room for admission**, up to a sixteenth of the capacity. A survivor thus admits small tenants. Shares in that room are an eighth of the usual, so a tenant that has filled the table gets no more.
- **The default capacity covers the slices of each worker.** It is unchanged with 1, 2 or 4 workers, and four times as large with 16.

| Option | Why not |
|---|---|
| Refuse an `address add` whose ports the tables could not hold | The greatest capacity covers 64 addresses, and tenants get dedicated addresses for their identity, not for their ports |
| A default that follows the cluster's addresses | It could change only at a restart, and has the same maximum |
| A lone tenant gets half of the tables, or a factor of 4 instead of 32 | Several tenants still fill them. And a cluster with half of its tables free, as the manual asks, would refuse its large tenants after a failure |
| Sessions beyond a tenant's share never count | Without any failure, a second tenant would then fill the table to 137%, and a third to 168% |

**Cost.** The index takes 26 bytes for each unit of capacity instead of 16: 102 MiB instead of 64 for a /28. Its effect on the cache was not measured. A new process rebuilds the index, so no format changes.

**What remains.** A shard has at most 16.7M entries, so a capacity above 8.4M cannot be doubled. That is the default from 32 addresses, and matters once a shard has that many sessions.
A worker with a smaller capacity than the failed one, or a second failure before the first shard returns, can also lack room.

**Tests.** `FullTableTest`, and `NodeConfigTest.DefaultSessionCapacityCoversTheSlicesOfEachWorker`.
`ShardWithoutRoomDoesNotBecomeTheBuddy` now needs the loss of four of six shards, because one failure no longer exceeds the room.
