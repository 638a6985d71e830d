# One tenant filled the queue to a shard's worker

A model tester of tenant isolation sent 90,000 fragments a second, within `fast_path.worker_packet_rate`. Another tenant lost packets,
its closed sessions stayed, and it was refused at its cap. During a takeover 60,000 a second were enough.

**Causes.** A rate does not bound a queue whose reader is slower. And one lost event counted as a takeover for every session of
the worker, which restarted all idle timers.

**Fix.**

- Each sender has a share of the queue (`QueueShares`), also for packets without a next hop. A tenant's events have a share of their
  own, so a flood of its packets loses none of its closes.
- A lost event marks its session in the fast path's table. The worker scans for marks in steps, at most twice a second, and treats
  each as an event that the buddy has seen: a TCP session is probed, and a DNS session gets the UDP timeout.
- Port 53 made an event for each packet without a limit. A tenant now has `worker_packet_rate` of them, and the excess marks the session.

**Cost.** A single tenant's burst can use half of the queue, about 11,000 first packets.

**What remains.** The queue is FIFO, so a flood delays others by the time that half of it takes to read. Tenants share 4,096
accounts by a hash. Without XDP, the socket's queue has no shares.

Tests: `QueueSharesTest`, `FastSliceTest.LostEventOfAnotherSessionDelaysNoExpiry` and `DnsQueriesOverTheRateMakeNoEventAndRestoreTheUdpTimeout`.
All three `QueueSharesTest` cases fail if the shares refuse nothing, and `LostEventOfAnotherSessionDelaysNoExpiry` fails if a lost event restarts all timers again.
