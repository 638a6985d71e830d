# A full usage disk filled the shard's memory

A model reviewer found that a file stayed in memory until it was saved, without a bound. A shard that was catching up fetched one more file each second. Expired files were deleted only after the writes, so never.

## Fix

- Another shard's file is written before it is added, and is never kept in memory. A failed fetch is repeated after 5 s.
- Deletions come before the writes. A replaced file still waits for its replacement.
- Beyond 64 MB of its own unsaved files, a shard drops those that another shard has saved. They count as damaged, so a pull restores them. If the pushes fail too, the open minute stays open and takes all counts.

Dropping the oldest uncopied file would have been simpler, but loses counts. Keeping the minute open only blurs their time, and the cursor waits for such a shard anyway.

## Tests

`FileStoreTest.FailedDiskBoundsTheMemoryAndKeepsEveryUncopiedCount`, `FailedDiskKeepsNoFileOfAnotherShardInMemory` and `ExpiryFreesADiskThatRefusesWrites`.
