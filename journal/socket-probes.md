# The host asks the sockets what their segments leave open

## Problem

The [close rule](host-close-rule.md) reads segments, and two things leave no segment.

- **An endpoint ignores a RST.** A firewall in the VM drops one, or sends one that is lost. A stale socket aborts with nearby numbers. Each ended a live connection.
- **A socket times out.** An orphan waits in FIN-WAIT-2 for a RST that was lost, or conntrack rejects a connection's segments until both ends give up.
  About 100 sessions in a million stayed for `timeouts.tcp_established`.

In both, the segments equal those of a connection in the opposite state, so no further case of the rule could tell them apart.

## Options

| Option | Result |
|---|---|
| Count no RST | Every abort leaks |
| A shorter timeout for unfinished connections | Ends a half-closed connection whose response is slow, and a paused VM's |
| Probe every idle connection | Millions of healthy connections get segments that no endpoint sent, to find a RST that the host itself has lost |
| Any RST only suspects, and the probe alone decides | A stateful firewall is silent about a closed socket, so each of its aborts leaks |
| **The rule stays, and probes correct it in both directions** | Chosen |

A probe is a TCP keepalive that the agent writes into the VM. It does so after a RST, after a FIN, in a handshake, and while data is unacknowledged.
**Only the VM's ACK keeps a connection, and only the server's RST ends one.** If the VM sends no ACK, the server is probed too, because a connection whose server
has no socket is dead whatever the VM does. That RST is confirmed by two more probes of the VM, like any other.

## Why the shards' keepalives failed, and these do not

| [Their fault](bug-keepalives-break-live-connections.md) | Now |
|---|---|
| The answer restarted the server's keepalive timer, or drew a RST that discarded unread data | The host consumes the answer |
| Identical answers shortened conntrack's timeout | One probe and one answer alternate |
| Stale numbers drew a RST from a NAT, or set a window of 0 | The host has the exact numbers and window |
| Every session was probed after a failover | No fault causes a probe |

## Cost

A close with two FINs costs nothing. An abort costs two packets into the VM and two answers, none of which leaves the host: 80 packets a second on each of 2,000 hosts,
if a fifth of 400,000 flows/s abort. A half-closed connection gets 11 probes in 8,400 s. The entry grows by 8 bytes. No packet marks an entry as unfinished,
which would cost the data path a second cache line, so the agent reads each TCP entry every 40 s.

## Wrong guesses

The first version consumed the VM's next pure ACK however late it came. A scenario with a silent VM lost a real one, which could be a window update. An ACK now counts for 1 s.

It also let the VM's RST close, on the argument that the server's next segment would get the same answer. A churn of 1,006,448 connections disproved that: a container's
conntrack rejected a probe after a reused tuple's handshake, and accepted the container's own data 15 s later. With default timeouts the probe would have ended that connection.

Two tests then failed now and then on a busy machine. Neither failed in 44 runs after these fixes:

- With `tcp_closed` of 1 s, two probes were 0.4 s apart, and Linux answers one in 500 ms. So the server was probed too, in 5 of 40 runs. An answered probe now delays the next.
- After a lost SYN-ACK, both ends' timers fire together, and the VM's ACK can apparently overtake its retransmitted SYN. That SYN has no Fast Open data, so the host forgot
  the data's size and never saw the SYN accepted. The session outlasted its close by over 18 s in 10 of 24 runs. The size is now kept.

## A RST and a silent VM

A RST first counted after two unanswered probes of the VM. A firewall that dropped a middlebox's RST and then everything for 8 s therefore lost a live connection.
Now the server is asked whenever the VM has answered nothing.

| Option | Result |
|---|---|
| Always ask the server | A packet to the internet for each abort. The server's ACK would also keep each connection whose VM has aborted with a RST that was lost |
| A RST never counts without an answer | A VM whose firewall is silent about closed ports leaks each abort of a server behind a stateful firewall, for hours |
| **The server's ACK keeps a silent VM's connection, until either answers with a RST. Without any answer the RST counts after four probes** | Chosen |

The ACK does not cancel the RST, so the VM's later RST still closes. The server gets three of the four probes, over 30 s, so one lost packet decides nothing.
A server that has acknowledged only the SYN gets a sequence number that no SYN cookie accepts.

## A probe that crosses the next SYN

A masquerading VM's new connection was reset in 1 of 12 captured runs of the churn test. A probe of the tuple's last connection arrived 0.13 ms after the new SYN.
The socket answered it with a RST, after which the VM's conntrack let the SYN-ACK pass, and rejected the server's next ACK. Linux expects a repeated SYN there, because it takes such an ACK for the server's challenge.

| Option | Result |
|---|---|
| Check the entry again just before the write | Needed, but the probe and the SYN still cross in the guest's queues |
| Drop a SYN while a probe is unanswered | Costs a second on each VM whose firewall is silent |
| Ask the server first, whose answer the host can consume without a race | A packet to the internet for each abort |
| **Withhold one SYN-ACK between that RST and the next SYN** | Chosen. Linux repeats the SYN within a few milliseconds. It also covers a server's or a replay's stale segment |

It does not help if the SYN-ACK has passed the host before the guest has answered the probe. That happened in 1 of 76 runs, because a batch of probes delayed one by 0.2 ms, a whole round trip there.
With the second check it needs a server that is closer than the guest's own delay, or a preemption of the agent at that moment.

The same runs left a session for `tcp_opening` instead of `tcp_closed` in 3 of about 90. After a lost SYN-ACK both ends' timers fire together, and data overtook the retransmitted SYN,
which then counted as a pending connect. A SYN that equals the tracked connection's now ends with it.

## A host that has lost its table

After a reboot no entry remains, so each session of the host's VMs stayed until its idle timeout, even after its server had closed.

| Option | Result |
|---|---|
| A new boot id ends the VMs' sessions | Resets the idle connections of a guest that was saved to disk, or kept across a kexec. It looks the same to the host, and is attached by the same command |
| The shards list those sessions, and the host probes each | Nobody has their numbers. A NAT at each end answers wrong numbers with a RST, which is how the [keepalives](bug-keepalives-break-live-connections.md) failed |
| **The server's next segment creates an entry, whose numbers serve only for probes** | Chosen |

The VM's ACK replaces those numbers, and only the server's RST closes. That ends every connection whose server closes, retransmits or sends a keepalive.
An idle server's connection still needs `vm detach`, because only the operator knows that the VM has restarted.

## A probe that takes the turn of a repeated SYN-ACK

A Fast Open connection stalled for 60 s in about one of 150 runs of the churn test, and for 20 s in ten of ten longer runs with 3% loss. In the three that I traced, the VM had dropped the server's first data, and its handshake ACK was lost.
Linux answers one out-of-window segment in 500 ms. Probes and repeated SYN-ACKs both double their intervals, so each probe came 0.4 s before a SYN-ACK, and the host consumed the only answer.
The handshake then ended after 7 s or more. Now an answer passes if a SYN-ACK has arrived since the VM's last segment.
Seven of ten such runs, of about 20,000 connections each, still had a stall of 20 s. The four that I traced had lost three or more packets, and no probe took part.

## Churn

A model tester's workload, on four VMs: plain, lossy, masquerading, and behind a stateful firewall. Leftovers are counted 4 to 5 minutes after the last close.

| Timeouts and faults | Connections | Leftovers before probes | With probes | Their causes |
|---|---|---|---|---|
| Short; all | 1,006,448 | 62 | 4 | Three RSTs lost inside a stopped agent, which then carried the packets. One server that had acknowledged only the SYN was not probed |
| Default; none of agents | 1,004,887 | 110, with such faults | 4 | Three such servers, which are now probed once a SYN cookie has expired. One socket vanished after the server's FIN, which now counts as unfinished |
| Short; shards, pauses and moves, with the data path in the kernel | 1,010,904 | | 2 | Not traced. Both were in VMs with conntrack, 140 s after the last close |

`tests/e2e/measure_churn.py` now has that workload, with default timeouts, SYN cookies on two servers, and faults of shards, routers, agents and moves:

| Seed | Connections | Leftovers | Failed connections |
|---|---|---|---|
| 1, before the changes of the last three sections | 1,001,000 | 0 after 61 s | 2 |
| 2 | 1,045,000 | 1 after 129 s. Its server's socket was still in the listener's queue, which the script now closes | 9 |
| 3 | 1,015,000 | 0 after 183 s. The tenants' counts equal the 3,223 sessions, and all 3,200 live connections deliver | 7 |
| 4 | 1,041,000 | 0 after 182 s, with the same checks | 4 |

So the two untraced leftovers did not recur. Three of the failed connections were traced: a replayed handshake ACK had opened an empty connection at a server with SYN cookies,
and the script's thread waited on that one. All were on those two servers.

The runs before probes waited only 12 s, so some of their leftovers still had a socket.

## What stays undecidable

A VM that answers nothing equals a paused one. The session stays while its server is silent too, or keeps its socket. After the VM's own RST, the silence of both for 40 s counts as a close. It [no longer does](bug-silence-confirms-a-reset.md) after an inbound one.
A socket that vanishes from a connection with nothing outstanding is not probed, for the reason in the table.
