# The flow log's index and completeness

## Problem

`whois` must answer in 1 s from 100 million records, which are 4.1 GB. Every flow writes four records,
so indexing must be nearly free. A wrong answer accuses the wrong tenant.

## Index

| Option | Cost |
|---|---|
| Scan backwards from the given time | Up to an hour of records, 3.7 GB, for an idle or unused port. |
| Sort each completed segment | A second pass and a second write of every record. |
| **Hash chains within a segment** | 4 bytes a record, and 256 KiB of chain heads for each segment. |

Only the third was built. Writing costs 76 ns of CPU a record, including the benchmark's generator
and the kernel. The worst search takes 27 ms, or 186 ms outside the page cache.

## Knowing that the log is complete

"The last record before the time" is wrong whenever a deletion is missing: the shard crashed, stopped
being a replica, or dropped records. Markers for the start and end of a replica fail too, because a
crashed or deposed shard writes no end. So a synchronized table states twice a second since when it is
complete, and the writer adds the time of its last loss. These records pass through the same queue
and file as those that they describe, so any prefix of a file is consistent.

Sessions are logged again every hour. That bounds the search, lets a long session outlive the rotation
of its first record, and repairs a loss.

A mistake that the end-to-end test found: a deletion's start time comes from an age in 100 ms ticks. A
query just after the creation fell before that rounded start, and the answer lacked its end time. The
two records are now joined.
