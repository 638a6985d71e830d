# Deletes share the datagrams of Creates

## Problem

A connection cost two exchanges between owner and buddy, one for its Create and one for its Delete. Each has three datagrams: the segment, the ack and the commit notice.
Below saturation an iteration has one connection, so nothing else shares them. No packet waits for the Delete.

## Options

| Option | Result |
|---|---|
| One stream for each pair of workers | Not built. The frames of all slices already share a link's datagrams, and one sequence would let a snapshot delay another slice's Creates |
| A timer in each slice's stream | Not built. A Delete could then leave only with a Create of its own slice |
| Defer commit notices too | Built and removed. Four scenarios failed: a flow with a round trip under 2 ms was established before the buddy could translate it, so a crash stalled it until the takeover, or for as long as etcd was down |
| The buddy takes a reply as proof of the commit | Not built. A replaced buddy may hold a Create that was never committed, whose port serves another flow to the same server |
| **The link holds a deferrable frame until any other frame leaves, a datagram is full, or 2 ms have passed** | Chosen |

The records of close notices are deferrable: the VM's location, the Deletes and their barrier. Everything else is urgent, so a new kind of record cannot delay a packet by mistake.
A deferred segment gives no sample of the round trip, and its retransmission timer starts 2 ms later.
