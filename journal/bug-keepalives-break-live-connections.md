# The gateway's keepalives broke live connections

## How it showed

Model testers of the clients and of a request record found five cases.

| Connection | Result |
|---|---|
| Kept open by the server's TCP keepalive | The VM's answer restarted the server's timer but not the session's, which expired |
| Idle, behind conntrack | Three identical answers counted as retransmissions, and cut conntrack's timeout to 300 s |
| Closed by the server, with unread data | The answer drew a RST, which discarded the data |
| Of a masqueraded container, after 2 GiB | Conntrack found the stale numbers invalid, and the VM's own stack sent a RST |
| After nearly 4 GiB | The stale number fell inside the window, and the probe's window of 0 stayed |

## Cause and fix

The [probe](connection-probes.md) was a real segment. It is now a reachability query with an id, which the host agent answers from the
segments that it has seen: closed, open, opening or unknown. "Closed" ends a session, as does "opening" after the opening timeout, and a packet that crosses the probe voids the answer.
An agent of 0.5.0 takes it for an ordinary query, and a new agent drops the segment of an old shard.

## What failed

The first table was a hash map on the heap. About 1 seed in 45 then kept a dead session, and both that were traced had a restart of the agent.
The table became a file in the unit's runtime directory. A periodic snapshot was rejected: a stale "closed" would end a connection that reuses the tuple.

An answer of "opening" first gave the session the opening timeout again. Two of 700 seeds then lost a live session: any end of the handshake that
the owner misses is fatal to it. Such a session now stays established and is probed on, so only a later answer can end it.

Five seeds kept a dead session for two other reasons. The agent ignored an abort whose sequence number followed data that it had not seen. And it let
a segment overrule the server's RST although the VM had queued it earlier, which a pause of the agent makes likely.
The first rule for such segments also ignored a prompt challenge ACK, and let earlier data hide a later RST (1 of 3,000 seeds).

A model tester of the fix found two more mistakes in the agent. It took any RST with an ACK for an abort, also that of a stale socket behind a NAT
in the VM, and 10 of 10 live connections failed. Both numbers must now be near the tracked ones. And an ACK that a shaper had delayed by 1 ms overruled
a server's RST. That now takes a later acknowledgment number, or segments from both sides.

A model reviewer added that a stale segment could teach the agent the numbers of its own RST, so those must be confirmed by the server.
After a rollback to 0.5.0 and a second upgrade, the file reported 20 of 20 reused tuples as closed. Clearing a file that was 30 s old
missed briefer rollbacks, so it has [left the runtime directory](bug-outdated-connection-table.md).

## Cost

- The agent looks up every TCP packet, in a table of 16 MiB. The effect on throughput was not measured.
- A socket that ends without a segment, such as an orphan in FIN-WAIT-2, keeps its session for the established timeout. So does a close that a
  takeover missed and whose entry was evicted.
- An abandoned connect looks like a pending one. After a lagging takeover it lasts 80 s, where a probe of the VM ended it in 15 s.

The change also ends two ways in which a closed connection outlived a minute: a silent VM, and a restart of the agent after a simultaneous close.
The rest has no fix under the rule, because only a segment could ask the VM. A move [copies the entries](bug-move-leaves-connections-behind.md).

## Tests

`tests/e2e/test_keepalives.py`, `ProbeResponderTest` and `KeepaliveTest`. The simulator reports any probe that reaches an endpoint.
