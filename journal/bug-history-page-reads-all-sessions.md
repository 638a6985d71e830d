# A page of the history cost as much as all sessions of 4 s

**Found by** a model tester of the limits.

**How it showed.** After `session delete` of 1M sessions, each page of 100 took 1.2 s, and the API grew to 2.8 GB.

**Cause.** To find the replicas' duplicates, each shard sent everything from 2 s before the page to 2 s after it. It also decoded whole segments for each page.

**Fix.** [Stamped ends](bug-history-merged-by-time.md) have one position in all logs, so a shard sends only the page. It keeps the time range of each block of 4,096 entries in memory, and reads only the blocks that overlap the page.
A page that has a record of an earlier release is requested again with the margins, and costs what it did.

An end is written at its commit, which a fault can delay, so segments are no longer quite in order. The scan reads the headers of 75 minutes of segments on each side.

**Test.** `HistoryTest.PageAmongSimultaneousEndsTransfersAboutItsOwnSize`.
