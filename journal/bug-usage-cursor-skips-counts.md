# The usage cursor skipped counts

A model tester of the API cut a shard, a router and a host off for 44 s. The shard kept translating as a former replica, and the cursor gave 60 of 9,052 packets, with status 200 throughout.
A pause across a minute's end did the same, and the manual admitted it for counts that return with a disk.

## Cause

A reader guessed that a minute was complete: from a delay of 2 s, and from the silent shards holding no replica. Nothing stopped a file of that minute from appearing or growing later.

## Fix

A **ledger** lists the version of each file that the sealed minutes contain. A reader extends it before it returns a minute, with a compare-and-swap of one etcd key, and then copies it to the shards.

- A file or version that appears later gets a *move*: its counts, less those of the version that was sealed, belong to the first minute of the next seal. No file is rewritten.
  A query subtracts the difference at the origin and adds it at the target, modulo 2^64, and skips both if they fall into one interval. So the sum of all files stays the truth, and readers of 0.7.0 get the answers that they got before.
- The subtraction needs the sealed version, which a later one would replace. So before the swap the reader has the holders *pin* it, as a copy under another name. A running process confirms that its ended minutes are final, so only those of silent and ended processes are pinned.
- Because the ledger names every file, a missing one is an error for its minutes. Before, only a damaged one was.
- The hour's file goes to the second shard before its writer lists it. Otherwise the ledger could name a file that one disk takes with it, although its minutes survive.
- Cursors and files are unchanged. The first seal adopts the files as they are.

**etcd's loss.** A writer continues from the higher of etcd's ledger and the shards', and readers use the shards' alone. So a restore or an empty etcd needs no repair, and pages cost etcd nothing.
Two ledgers can fork only if etcd loses data while every shard with the latest one is silent, and the others still cover all sources.

**Size.** Files are encoded as runs: 100 days of 64 shards take under 4 kB, a restart adds up to 60 minutes, and a move about 25 bytes.
At 700 kB, which takes over 15,000 restarts within a minute each, the ledger drops its oldest minutes, and queries refuse them as expired.

**Both releases.** A shard of 0.7.0 cannot pin. While only such shards hold a silent shard's last files, or a late file, the cursor answers 503 until that shard returns or they are upgraded.
An API instance of 0.7.0 ignores the ledger. A lagging client that reads a late count there, and its move from a new instance, gets it twice, so upgrade the instances together.

## Rejected, on paper

| Option | Against it |
|---|---|
| Wait for former replicas too | Billing stops for 20 minutes after each crash, and a returning disk still adds counts |
| The source books uncopied counts on a later minute | It cannot know whether an unanswered push arrived, and 0.7.0's files are not covered |
| The second shard decides the minute | The source needs a substitute while that is down, and the two must then agree |
| File versions in the cursor | Stored cursors change, and two readers get different minutes |
| A file for each 4 s, so that nothing is subtracted | 15 times the rows, and a merge must know the seal |
| The reader writes each sealed minute's sum | 2.6 million rows a minute through one process, and a month at once if nobody has read |
| An etcd key for each minute, in the cluster's state | 144,000 keys that every shard watches, pins and repairs |
| Only a pointer in etcd | A third round trip, and a pointer to lost disks blocks all seals |

## Wrong guesses

- The first plan pinned lazily: a holder would keep a version if its replacement arrived late. A reader then cannot tell "equal to the hour's table" from "kept on a silent shard".
- The model test failed one seed of 30, wrongly: a clock had put counts into the minute that was about to begin, where they belong.
- `measure_commands.py usage` added 47,000 old files after a seal, and the next page timed out, probably in pinning them all as late files. It now starts a new cluster.
  The same would follow if a whole history first appeared after the first seal, and a cursor of 0.7.0 that had read it would get it again.

## What a tester of the ledger found

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Late counts were in the sums of two adjacent periods, and one sum then fell | A query put them into the present minute, and the seal into its last | Both use the first unsealed minute, which does not depend on the time | `LateFileTest.QueryAndSeal*` |
| A damaged late file stopped the cursor for good, at an intact minute | Its move made the target depend on it | A damaged copy whose counts would move is ignored until it is restored. `status` reports it | `LateFileTest.DamagedFile*` |
| With a shard down, its partner's full disk blocked each seal, and any full disk delayed one by 5 s | Only a holder could pin, on its own disk first. Readers took ENOSPC for busy disk readers | A holder that cannot write pins on another shard. The ledger needs etcd and one shard, and still goes to all. ENOSPC is not retried | `test_minute_is_sealed_although_the_only_holder*` |

Three more have their own files: [a step of all clocks](bug-clock-step-seals-the-future.md), [full disks](bug-full-disks-stop-billing.md) and [a restart beside a silent shard](bug-restart-beside-silent-shard-stops-billing.md).

Rejected: a sum up to now that seals first, which leaves the disagreement for 2 s of each minute. A move also still needs its base, so a late version of a lost file fails its target too.

## Cost

One listing of all files and one etcd write for each minute that is read, and a fetch of the ledger for each page. The commands that read usage now write to etcd. Each ended process leaves up to an hour of pinned minutes.

`measure_commands.py usage`, on 3 vCPUs of a busy machine and just after the shard's start, so while it may have been verifying. The figures of 0.7.0 are from an earlier run, so the difference includes noise.

| Worst run | 0.7.0 | Now |
|---|---|---|
| A month from one shard's files, cached and from disk | 0.14 s, 0.27 s | 0.12 s, 0.44 s |
| A month from 64 shards' files | 2.5 s | 3.3 s |
| A minute through the cursor, 1 and 64 shards | 0.65 s, 1.95 s | 0.88 s, 2.63 s |

## Tests

`test_late_counts_reach_the_cursor_once_and_change_no_returned_minute` includes an empty etcd and the replacement of every disk.
`LedgerTest.CursorGetsEachCountOnceAndSealedMinutesNeverChange` draws partitions, restarts and clock steps. It passed 1,500 seeds once, and runs 30.
The tester's scripts now give 8,172 of 8,172 and 1,815 of 1,815 packets.
