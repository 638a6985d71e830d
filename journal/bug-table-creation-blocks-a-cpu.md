# A starting node can block a CPU

**Found by** a model developer, as stalls of other nodes on the same machine.

**Cause.** The kernel zeroes a BPF array within one `BPF_MAP_CREATE` call. A small C program measured the CPU time that this call used between two wakeups of another thread on its CPU:

| Kernel | Array | CPU time | Longest without yielding |
|---|---|---|---|
| 7.3 with `preempt=none`, in a virtual machine | 128 MiB | 173 ms | 173 ms |
| | 1 GiB | 2,242 ms | 2,242 ms |
| Debian 12's 6.1 with its default, `voluntary`, in QEMU without KVM | 128 MiB | 691 ms | 20 ms |
| | 1 GiB | 4,582 ms | 30 ms |

I also suspected `MAP_POPULATE`, but it yielded within 8 ms on both.

The time is the hypervisor's. This guest reports its free pages, and the first write to such a page faults in the host. The same call took 5 ms once, probably with pages that had just been freed.

**Not fixed.** The call has no flag for lazy allocation. Small arrays in a map of maps would bound it, for another lookup in each access to a table, and would change the pinned tables; that was not built.
These attempts to hand the kernel pages that the host already backs gained too little:

| Before or in the call for 128 MiB | CPU time of the call in three runs, ms |
|---|---|
| Nothing | 324, 339, 5 |
| Populate and unmap 128 MiB of anonymous memory | 282, 334, 354 |
| Create and close 64 arrays of 2 MiB, and wait 50 ms | 245, 280, 303 |
| `BPF_F_NUMA_NODE` | 283, 310, 381 |

The tests [avoid the stall](bug-load-tests-fail-beside-other-tests.md#smaller-tables-for-hosts) with small tables.

**Test.** `test_node_creates_no_array_that_can_block_a_cpu` is expected to fail. It checks the cause: no array may exceed 2.5 MiB, which at the rate above take the 5 ms
after which a router avoids a shard. Even the tests' small tables have arrays of 4 and 13 MiB. It does not measure the stall, which depends on the kernel and would disturb concurrent tests.
