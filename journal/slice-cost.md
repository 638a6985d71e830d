# The cost of a packet inside a slice

`slice_benchmark` runs one owner and its buddy with 49,152 sessions and no I/O. The figures are nanoseconds per
established packet, alternating directions, in three alternating runs on a shared 32-vCPU EPYC VM. They include
writing the frame.

| Version | Runs |
|---|---|
| Batches of 16, with prefetches of the index and then the session | 114, 124, 126 |
| Parse results constructed in place | 85, 119, 80 |
| And batches of 32 | 71, 67, 58 |

The profile showed both causes. Copying the parser's result read it with 16-byte loads right after narrow
stores, which defeats store forwarding. With 16 packets, the second stage reached each index entry before its
prefetch had completed.

Transparent huge pages for the table's arrays, each aligned to 2 MiB, were slower: 127, 106 and 105 against 70, 69
and 60 in the same runs. The cause was not investigated.

A whole connection (five segments, expiry and the end of both quarantines, on owner and buddy) cost 2.8 to 4.5 us
at that point. About two thirds were cache misses in the port allocator and the session indexes.
