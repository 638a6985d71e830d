# One copy of a session

## Problem

A replica had each session twice: in ten arrays of the worker (144 bytes), and in a mirror that XDP read (80 bytes). The worker's arrays had
room for every port, and the mirror did not. So a snapshot could exceed the mirror, and the excess sessions depended on the worker: in
`ExcessiveSnapshotTest`, a stall of 50 ms dropped their packets. The kernel also allocated the mirror and the VM table in full, 113 MiB of a shard's 255.

## Design

`nat::Session` is the entry that XDP reads, 96 bytes, and one hash index serves both readers. A table takes entries from its worker's pool in pages
of 64 ids. The owner chooses the id, and Updates and Deletes name it. What cannot be stored is an error of the stream, so such a shard never
becomes the buddy. A snapshot states its size first, and reserves it.

| Question | Chosen | Rejected |
|---|---|---|
| Memory that grows | An array of maps with 1.5 MiB chunks, mapped at consecutive addresses | One array is allocated in full. A BPF arena needs Linux 6.9. |
| Who adds a chunk | A thread, from the middle of the previous chunk | The update of an array of maps waits for an RCU grace period. It is visible before that, so a worker that outruns the thread polls for it. |
| A full bucket | Up to 8 buckets by double hashing, with a count of the keys that passed | The old index failed at one full bucket, which a buddy cannot afford. It needed 32 bytes for each session of the capacity, and this one 16. |
| The index's size | Fixed, by `session_capacity` | An array by port and a growing hash for each table take as much at two sessions for each port, and need a directory in XDP and a rehash under its readers. |
| The entry's size | 96 bytes, always two cache lines | The fields add up to 93. One line would need the tenant and the inside address to move to the VM's entry, which is a second miss too. |
| Timers | A tick in the entry, and a lower bound for each page | A scan of all entries in each tick reads 2 GB/s at 2M sessions (computed). |
| Detach | A paced pass, only if the table has a session of that VM | The linked lists cost three cache misses for each session. |
| Ids | A cycle 1/16 longer than the table | The lowest free id needs a search structure. A free list never empties a page after a peak. |

**The hazard pointers went.** A buddy must reuse an id when the owner says so, and cannot wait for a CPU. They protected the sequence numbers,
which the shard no longer has. A late CPU can now write only a packet time from the past. That also saves an atomic exchange for each packet.

**A snapshot may exceed the capacity by a quarter.** My first version refused it at the capacity. Then 6 of 300 seeds ended with a slice that had no buddy,
because admission had filled every shard before the fault. The index has the room, and the entries cost nothing until they exist.

**The price.** If no shard has room, a slice stays without a buddy, and neither admits nor ends sessions until one has. Before, it got a
buddy whose excess sessions only a worker could translate.
