# A healthy status did not mean two copies of the usage

A model tester of the API replaced two disks in turn, and waited for `status --check` between them, as the manual says. It passed with 2,447 of 9,600 files restored, and 4,800 files were lost silently.
The tester also truncated a second copy. Nothing noticed, until the first was gone.

## Cause

A shard reported that it was catching up only once a single pull had fetched for 3 s. Only a query could find damage, and queries prefer the source's copy.

## Fix

- A shard is catching up until it has compared its files with those of *every* member, since its start and since the last change of its partners. The partners are not enough: a third shard may have taken a push.
- A listing request carries the sender's process. After a restart the receiver compares again with the sender, whose disk may have returned with further files, and with its partners.
- A shard verifies each file that it receives, and every 2 s each file whose `st_ctim` has changed. It also reads all files in turn, at 2 MB/s, for damage that the file system does not see. Damage starts a pull at once.
- After a start it is catching up until it has verified its files. A saved time exempts those that an earlier process has verified and that have not changed since.

## Rejected

| Option | Against it |
|---|---|
| Read every file at each start | Up to 170 GB before each step of a rolling upgrade. The first start after 0.7.0 still pays this |
| Check only the trailer | It misses a changed row |
| Alternate the copy that queries read | Old files are hardly ever read |

## Cost

A `stat` of each file every 2 s, the background reads, and one listing of each member at each start. While a member is down, a restarted shard also reports `usage_unprotected`.

## Tests

`test_status_check_fails_until_a_new_disk_has_every_file`, `test_damaged_copy_is_restored_without_a_query`, and the `ReplicatorTest` cases on catching up.
