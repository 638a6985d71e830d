# Usage

Egress is billed by the byte, and 0.6.0 counted none. Hosts are not trusted, so the shards must count. The counts must survive a shard's disk, and a crash may lose 10 s.

A VM's flows hash to every shard. So 40,000 VMs on 64 shards make up to 2.6 million rows a minute, and 110 billion a month.

## Where the counts live

The options were compared on paper. Only the last was built.

| Option | Against it |
|---|---|
| etcd | One minute is 30 MB |
| In the slice's log | It costs the packet path, and the log is in memory |
| Collectors that sum over the shards | 64 times smaller, but a new stateful node, which needs its own replication, and two of them must agree on a cursor |
| SQLite on each shard | 16,000 upserts a second in the order of tenants, and replication still to be written |
| **Files on the counting shard and one other** | Queries must ask every shard |

Only one process ever writes a file, and a name with a version identifies its content. So replication is "copy the names that you lack", a repeated push adds nothing, and a
query picks the highest version of each name. Appending deltas every 4 s would have taken 15 times the rows, so the current minute is rewritten whole. An hour's minutes
are merged into one file with their sum, which is all that a month's query reads.

Shards had no channel for bulk data. Their admin tokens differ, and the links belong to the workers, so the files go over HTTP on the TCP port of `listen`, signed with the cluster keys.

## When a minute is complete

This was the rule of 0.7.0. It lost counts, and [a ledger](bug-usage-cursor-skips-counts.md) has replaced it.

A cursor must return each count once. Waiting for every shard would stop billing for as long as one machine is in repair. But a shard that holds no replica translates nothing,
so the cursor waits only for silent shards that still hold one. A paused shard would add its last counts to a minute that the cursor has passed, so counts
that are more than 5 s late go to the current minute.

A shard cannot tell whether its disk is old or empty. It vouches for another's files only after it has compared them with their other holder since its own start.

## Counting

| Option | Against it |
|---|---|
| A per-CPU BPF hash map | 200 MB for 32 CPUs, a hash for each packet, and a race with deletion |
| A thread that reads the VMs' entries directly | It can attribute counts to the previous VM of a reused entry |
| **Counters in the VM's entry, taken by its worker** | Two atomic additions, and 256 more bytes for each entry |

The fast path has found that entry already. Four cache lines, chosen by the CPU's number, reduce the contention for a busy VM.

## Measurements

`measure_commands.py usage` on 3 shared vCPUs, with 744 hours of 40,000 VMs. The 64 shards' files are hard links on one shard, which therefore does the work of all, and shares their pages.

| | One shard's files | 64 shards' files |
|---|---|---|
| A tenant's month by VM, from disk | 0.24, 0.27, 0.26 s | 2.18, 2.42, 2.49 s |
| The same from the page cache | 0.14, 0.12, 0.13 s | 2.12, 2.27, 2.23 s |
| One minute of 40,000 records through the cursor | 0.65 s | 1.95 s |

A full hour takes 35 MB and 1.3 s to merge. Encoding a minute takes 11 ms every 4 s.

## What went wrong

- With a crashed shard, each page of the cursor waited 2 s for it, so a minute's 40 pages took longer than a minute. A shard without a replica now gets 400 ms.
- Removing a shard and then its partner lost the files that no third shard had pulled yet, and no query showed a gap. `shard remove` now compares inventories. It waits *before* its transaction,
  because operators stop a removed shard at once, and that transaction depends on the members that have the copies, so that two removals cannot rely on each other.
- The seeds' checker bounds the counts by the network's datagrams. Its first version failed 6% of the seeds, all wrongly: a killed process's XDP program counts into tables that the simulator discards,
  a router rewrites a duplicate's header, and a buddy can translate its own copy of a packet that it has relayed.
- The HTTP client refused responses over 64 MiB. With 64-bit VM ids, an hour's file in base64 would have exceeded that, and could never have been copied.
