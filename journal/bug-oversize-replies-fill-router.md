# One source filled a router's queues

A model tester of tenant isolation sent unsolicited 1,500-byte packets from one address. Another tenant lost 15% to 25% of its large
replies. Reading the router's other shared resources showed the same mistake twice more.

| Resource | Cause | Now |
|---|---|---|
| The queue from XDP to the worker, which splits oversize packets | First come, first served | `QueueShares`: a source or tenant holds no more bytes than remain free, and all replies together three times that |
| Datagrams that wait for a route, and copies | The same | A source or tenant holds at most 8 times the free bytes |
| ICMP errors for oversize packets | One limit of 10,000 a second, so one source could stop everyone's path MTU discovery | Also 1,000 a second for each source |

**Rejected.** A rate for each source needs a number that suits every CPU, and either wastes capacity or still lets the queue fill.

**Cost.** A single sender can use half of the worker's queue, and 8/9 of a hold queue.

**What remains.** A router knows no flows, so a flood from many forged sources displaces other oversize replies and fragments.
Sources share 4,096 accounts by a hash. Without XDP, the kernel's queues have no shares.

Tests: `KernelForwarderTest.FloodOfOversizeRepliesLeavesRoomForAnotherSource`, `RouterIsolationTest`.
With the three limits disabled, the first test and both `Flood*` cases of the second fail. In the first, the other source gets 0 of 1,000 packets queued.
