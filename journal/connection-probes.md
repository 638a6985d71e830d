# Connections that close unnoticed

[Close notices](close-notices.md) have since replaced keepalives.

Asking the VM [broke live connections](bug-keepalives-break-live-connections.md), so the host agent now answers every probe.

## Problem

A new owner could keep a closed connection for 7,440 s. The session held the tenant's cap and blocked a drain. There were three causes:

1. The connection closed while its owner had no buddy, and the owner then crashed.
2. A takeover that came 400 ms late promoted unanswered SYNs to established connections.
3. A RST had a sequence number that the tracker could not verify. That needs no takeover: it is enough that the VM's last data was lost before the gateway.

[Checkpoints within 5 ms](session-checkpoints.md) of each packet prevented none of these, and a translator in XDP cannot afford them.
The gateway cannot know the answer, but the VM does.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A shorter timeout after a takeover | It evicts live idle connections. |
| End a session whose VM does not answer | A paused VM, a migration and a TCP-MD5 socket are silent too. |
| A SYN as the probe | A stack without RFC 5961 resets the connection if the number is in its window. |
| **A keepalive to the VM, and only a RST counts** | |

An open connection answers any segment outside its window with an ACK, and a closed one answers any ACK with a RST that
repeats the probe's acknowledgment number. So neither answer needs current sequence numbers. The probe still uses the last known ones,
because a stateful firewall in the VM may reject others.

## Details that the first design missed

- **The VM's ACK proves little.** The side that closes first stays in TIME-WAIT, acknowledges the probe, and on Linux restarts its 60 s timer.
  The first design consumed that ACK and marked the session as verified, which would have kept every connection that the VM
  had closed. Probing again every 30 s would have kept the socket in TIME-WAIT for ever. The ACK is therefore translated like any packet.
  Only one side is in TIME-WAIT, so the server answers with a RST, at exactly the number that the ACK has just taught the tracker.
  A second probe 130 s later covers a server that stays silent. A simultaneous close needs more: see below.
- **The VM's RST is not translated.** A NAT inside the VM, such as Docker's, can hand a segment that it finds invalid to the VM's own stack, which has no such socket.
  That RST could have the number that the server accepts. It only starts the closed timeout, and any later segment cancels that.
  A segment that crossed the probe used to let the RST through, so the owner now recognizes it for 1 s, and keeps the session out of the fast path meanwhile.
- **An ordinary packet verifies nothing.** The failed owner may have seen the first FIN, and the new one the second FIN and the last ACK.
  So a session waits for its probe however active it has been, and each FIN that leaves it open asks for another.
- **Stale copies can repeat a handshake.** A tuple's next session gets its previous port, so a late SYN with its SYN-ACK or its ACK establishes a closed connection
  again, and the same pair erases a tracked FIN. Random seeds found one order in about 7,000 runs. Trying every subset of a connection's six segments found 20 more
  after the first fix, so every connection on a reused tuple is probed.
- **A socket in SYN-SENT** ignores a probe that acknowledges its SYN, so the session stays until the connect has failed. Probes that get no answer repeat after 5, 10, 20 and then every 30 s.
- **The probes' state is not replicated.** Every new owner, after a handoff too, probes the sessions that are older than some takeover. That costs
  two segments for each such connection, and saves a record type.

An acknowledged probe at first restarted the idle timer, so repeated changes of owner kept an abandoned connection for ever. Now a bare ACK within 1 s of a probe
neither refreshes nor renews the session, unless it is the first ACK that the tracker sees from the VM: that one completes a handshake.

## Simultaneous close

Both sides are then in TIME-WAIT, so nobody sends a RST. An audit found two such sessions after 85 s, and a test with kernel sockets reproduced it.
The table comes from reading `tcp_timewait_state_process` in Linux and `tcp_twcheck` in FreeBSD and from recalling RFC 9293. Its probes were not tried, and we have no Windows guest.

| Option | Why not |
|---|---|
| Wait until TIME-WAIT has ended | It lasts 60 s on Linux, where any segment with an ACK restarts it, and longer on Windows. With the closed timeout that exceeds a minute. |
| A segment without flags | Linux answers it only in TIME-WAIT, but FreeBSD ignores it there. The answer repeats nothing of the probe, so a duplicate of an earlier ACK would end a live connection. |
| A SYN above the window | It ends TIME-WAIT on FreeBSD. On Linux it does so only if the port has a listener. |
| A RST | Whatever ends TIME-WAIT also ends an open connection. |
| Log each FIN at once | An owner without a buddy cannot. |
| **The host agent remembers the close** | |

The earlier conclusion that nothing can tell TIME-WAIT from an open connection considered only the two endpoints. The host agent sees both FINs and both ACKs,
outlives the owner, and does not depend on the guest's stack. It answers the keepalive with the RST that the VM would send later. The keepalive has a marker in its
urgent pointer, so no segment of a server is taken for one. The agent looks up only segments that have a SYN, a FIN or no data, and keeps at most 200,000 closes.
Losing that state ends no connection: the second probe applies, 145 s after the last change of owner.

## Three closes that went unnoticed

| Evidence | Cause | Rule |
|---|---|---|
| In an audit, a tuple that was reused after a RST kept its session on a draining shard, 6 s after a takeover | Inferred from the timing: the inherited tracker lacked the VM's last data, and the probe's ACK did not correct it, so the RST seemed out of sequence. The first guesses, a detour through the buddy and reordered events, had no support in the logs | The ACK of a probe advances the VM's sequence number |
| 1 of 100,000 seeds | A paused buddy reported its activity before it read the FINs' events, and no later report had them | A report includes events that are still queued |
| 1 of 100,000 seeds | A handoff between the two probes lost the second | Every new owner probes half-closed connections |

## Pacing

A slice sends a batch every 5 ms, sized so that its whole table takes 20 s. For 190,000 idle sessions that is 48 probes in a batch, and the last one
leaves 25 s after the takeover (`ProbeScheduleTest`). With the closed timeout, such a session ends after 35 s.

## What it replaced

Checkpoints now start 1 s after a packet, and a shard no longer delays its acknowledgment to the router for them. They remain for handoffs, for idle times, and to give
probes and RSTs good numbers. A change of a connection's timeout is logged at once, which is now true of a close too.

## DNS

The same question arises for the short timeout of an answered DNS flow, which used to apply whenever the last packet was a response.
Counting queries and responses fails on a duplicated response, so a session matches up to 10 message IDs, in the bytes that TCP uses for sequence numbers.
A repeated ID gives the flow the ordinary UDP timeout, since its second response looks like a duplicate. So does a takeover, because no one can be asked about
a query that the failed owner did not log. Making each query wait for the buddy was rejected: packets of an existing session must not wait.
The answered sessions of a failed shard, 10 s of its queries, therefore stay for 310 s.
