# Two faults of reused tuples that earlier fixes had left

**Found by** a load run and an audit, whose causes were never fully known. A model fixer reproduced both with scenarios that try every order of events.

## A reused tuple stayed on a draining shard

The fast path reports segments from a FIN until its acknowledgment. After a map change the VM's FIN arrives by lookup, so the fast path never saw it, and did not
report the server's last ACK. The session stayed half-closed, and the next SYN continued it. Of ten orders only one failed: the server's FIN and its ACK before the drain.
The worker now requests those reports for each FIN that it translates. The mode for DNS would do that too, but also lets a SYN-ACK pass without a commit.

**Test.** `DrainDuringCloseTest.ReusedTupleLeavesTheShard`.

## Late copies of an aborted connection ended the next one

The earlier fix refused distant numbers. But initial sequence numbers advance by about 15 MB/s, so a faster transfer ends shortly *ahead* of its successor's start.
A replayed ACK then looks like progress, its RST is accepted, and the second connection loses its session once it idles for `timeouts.tcp_closed`.
That happened in 9 of 24 combinations.

| Option | Result |
|---|---|
| Stricter distances | Not built. If both numbers are slightly ahead, no rule can tell them from progress |
| Accept no RST on a reused tuple before the host confirms it | Not built. A client that resets and reconnects would never leave a draining shard |
| Accept it, and ask the host before the session expires | Chosen |

The host has seen every segment of its VM, so numbers ahead of its report prove that they belong to another connection. A mere "open" reverts nothing, because a host can miss a valid RST.

**Cost.** One keepalive for each RST that follows a tuple's reuse or a FIN. The session still ends if that keepalive is lost too.

**Test.** `AbortedTransferTest.LateCopiesEndNoIdleSecondConnection`.

## Copies of a whole connection ended the next one

**Found by** the simulator (seed 11911), during repeated pauses of all shards. The message, that both replicas lack a session, did not mean a fault of replication.

**Cause.** A late SYN and SYN-ACK restarted the tracker on the previous connection, whose RST then closed the session. A copy of the live connection's SYN made it an opening one,
which expired after `timeouts.tcp_opening`. Without that copy it expired too: the old numbers are *behind* the host's report, and a close by FINs was never verified.

**Fix.** Every close that follows a restart of the tracker is verified, and any other sequence number in an "open" report reverts it. Until then, a SYN that is a copy or over 100 ms old continues the
session as an established one. Dropping it would lose a first packet in a crash. Ignoring copies in the tracker would miss handshakes that only a failed owner has seen.

**Cost.** One keepalive for such a close. Such a late SYN stays on a draining shard. The session still ends if the keepalive is lost too.

**Tests.** `ReplayedConnectionTest.EndsNoIdleSecondConnection`, whose four cases all failed before, and `TcpTrackerTest.CloseMayBeStale*`.
