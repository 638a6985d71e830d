# Accepted input later aborted shards

Two fixed tables were smaller than what the store accepts.

**Addresses.** A model tester of the core added 131,072 addresses to three shards, and crashed one. A survivor then had to hold them all, and aborted in `SliceWriter::AddAddress`.
Its table had exactly 131,072 slots, in buckets of 16, and the commands accepted twice as many addresses and any number of shards' prefixes.
Now a cluster can have 131,072 addresses of all kinds, `address add` and `shard add` refuse more, and the table has eight slots for each. It is not pinned, so no format changes. It takes 8 MiB instead of 1.

A table of prefixes would have had no such limit, but needs one lookup for each prefix length in use, on the path of every reply of the BGP fabric.

**Slice records.** A model reviewer computed that two records with 16 former replicas and large ids exceed the 1,024 bytes in which a replica saves them. Each shard that was offered such a record would abort.
The space is now 2,000 bytes, which holds the largest values of all fields. The additional bytes follow the former two copies, so the tables of 0.7.0 open unchanged.

Leaving the former replicas out of the second record would have been smaller. But a resumed replica can adopt that record, and would then free ports that a former replica's lease still covers.

Tests: `TableLimitsTest`, and `AddressActionsTest.RefusesMoreAddressesThanOneShardCanHold`.
