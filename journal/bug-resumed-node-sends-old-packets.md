# A resumed shard sent packets of any age

**Found by** a model tester of the core. In a run with overlapping faults, a server got two fragmented datagrams 2.8 s after they were sent, as a paused shard resumed.

**Wrong guess.** It was filed with the frozen machine below, but the run only paused processes.

**Causes.** The simulator replaces the driver, so it could show neither. The record does not prove which one that run met. Its datagrams were sent about when the pause began.

- A worker read its clock once for up to 256 records of its XDP queue, which keeps growing while the process is stopped. After a pause within that read, all
  remaining records passed the checks of their age and of the lease with the time from before the pause, however long it had been.
- Packets for the internet wait in a batch of up to 64 until the end of the iteration, and a pause in between did not count.

**Fix.** Shards and routers read the clock for each record. A shard adopts the reading only after 10 ms, because the poll that follows reports the queue as read up to its time.
The uplink's flush drops what was written `failover.max_packet_age` ago.

**Cost.** One clock reading for each record, and for each packet that a worker sends to the internet. It was not measured.

**What remains.** A pause between a packet's clock reading and its write, or within the send, still does not count. Without XDP, one reading covers a socket's batch.

**Tests.** `test_packet_from_a_long_pause_is_not_sent_after_it` lets the server's socket send SIGSTOP to the worker, which stops it within a read. It failed 5 of 5 runs before.
`RawIpSocketTest.FlushDropsOnlyThePacketsFromBeforeALongPause`. The router's change has no test, because a router sends nothing within a read that could trigger the signal.

## Open: a frozen machine

A datagram that waits in the receive queue of a frozen machine gets its arrival time only when the machine resumes. In
`QueuedPacketTest.RefusalCountsOnceAfterAFreezeOfTheMachine`, which is expected to fail, a router holds a first packet like that for 6 s.
The owner refuses the host's copy and crashes, and its successor refuses the original.

| Option, not built | Fault |
|---|---|
| Drop input for a while after a stall | No node knows when that queue has drained, and the XDP programs would have to do it too. It loses new packets, and misses a delay in the network |
| Predict the sender's clock from its earlier datagrams | The successor has never heard from that VM. A host whose clock had stopped would lose all its packets |
| Synchronized clocks, or a challenge | See [captured datagrams](bug-captured-datagrams-stay-valid.md), from which the receiver cannot tell such a datagram |
