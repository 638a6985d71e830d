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

## Cost

The first figure was 28% of the saturated connection rate (327k against 235k a second). It came from
separate runs of a search with steps of 40%, and did not charge the log's thread. The profile never
supported it: four records at 76 ns are 5% of such a connection. Most of the work was in measuring.

| Method, on `shard_new_flows` | Result |
|---|---|
| Two gateways on the same CPUs, in alternating trials of 2 s | 8.8%, from pairs between -22% and +23%. The log's functions had 1.5% of the profile. |
| Both at the same time | Failed. The generators shared CPUs in slices of 4 ms and sent 55% of the load. |
| Turns of 100 ms at a fixed saturating rate | 6.7%, 0.8%, 8.8%, at a third of the efficiency of the next row. The rate was probably found in a fast moment, and then overloaded both. |
| **Turns of 100 ms at a rate that follows the highest that both carry** | 3.9%, 5.0%, 3.7%. The log's functions had 2.4% of the profile. |

Workers now encode a record straight into the queue, and the log's thread links it in place and passes
the queue's memory to `write`. Before, the thread converted and copied each event. That change was not
measured alone. In `flowlog_benchmark` a record now costs 11 ns in the worker, 12 ns in the thread and
35 ns in the kernel, mostly to allocate and write back pages.

`O_DIRECT` could remove most of the kernel's part. It was not built: the last block of a growing
segment would be rewritten while `whois` reads it through the page cache, and at a shard's peak of
25,000 records a second those 35 ns are 0.1% of a core.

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
