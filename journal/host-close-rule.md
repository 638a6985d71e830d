# The host decides that a flow has ended

## Problem

Two trackers inferred a TCP close. The shard saw segments split between replicas and repeated, and asked the host with a keepalive when in doubt.
The host's table had to remember closed connections for that question, so it evicted live ones. Closed connections kept their sessions for hours,
a crash cost a keepalive for each session, and copies around a reused tuple's SYN ended a live session. The host had three more tables for the
same flows: UDP admission (twice), redirects, and delivered segments.

Now one entry on the host holds all of that, and the host tells the shard with a notice (`tunnel/close_notice.h`).

## The rule

`host/datapath/tcp_connection.h` has it. A false close breaks a connection, whereas a missed one holds a session until its idle timeout.

| Question | Options | Choice |
|---|---|---|
| What cancels a delivered RST? | Any later segment of the VM; or only one that cannot have crossed it | The second. The agent reads the VM's ACKs of the last data after it has delivered the RST, so under the first rule an abort often depends on the server's next RST. Between two model TCP stacks with 0 to 20% loss, it missed 3,746 of 782,557 closes and the second rule 3; neither closed any of 216,708 live connections. A segment cancels a RST if it acknowledges more, follows a pause of 200 to 270 ms, or the server has sent too. A live connection with anything outstanding retransmits, and so meets one of these |
| Where does the in-order data end after reordering? | One range of missing data, as before; a list of ranges; the VM's ACKs alone | A hash: the XOR of both ends of each out-of-order segment. Adjacent ends cancel, so 4 bytes tell whether any number of gaps have been filled. Duplicates spoil it, which errs towards "open". The range failed on a segment that split it |
| A SYN on an open connection? | Restart the entry, as before | Keep both until an endpoint accepts the SYN. A restarted entry would now count as an abandoned connect, and 60 s later end a live connection that shares its tuple with a second socket behind a NAT in the VM |
| A VM's RST away from the end of its data? | Ignore it | Three cases of the old tracker stay, each from a leak that had been seen: at the VM's FIN, at the server's last ACK, and an abort whose acknowledgment number is exactly in the delivered range |

The property test corrected two guesses. A segment with distant numbers first restarted a closed entry, as in the old tracker, so a stale socket undid
every close; it now changes nothing. And a model stack that ignored a RST at the server's FIN had 2 false closes in 600,000 connections, each from a stale RST at exactly that number.
Linux accepts that RST and servers send it often, so the rule and the model follow Linux.

A firewall in the VM that drops an exact RST, or sends one that is then lost, leaves the segments of a closed socket. [Probes](socket-probes.md) now decide that, and most of what stays below.

## Against kernel sockets

`tests/e2e/test_closes.py` ends connections in ten ways on 200 reused ports, and compares the sessions with `ss`. Nine longer runs had 277,000 connections, with 0 to 5% loss,
SYN cookies, Fast Open, a masquerading VM, and moves, restarts and crashes. They left 6 sessions without a socket. Two were captured:

| Trace | Cause | Fix |
|---|---|---|
| A crossed close during a move | The new host ignored the VM's RST at its FIN, because only the import confirmed the numbers | The entry records that RST and judges it later |
| An abort behind a gap, whose last RST was lost | A late ACK of new data counted as a challenge of the RST, and a RST for an earlier ACK replaced it | Only a duplicate ACK is a challenge. The model stacks, which never accept such a RST, now miss 19 closes instead of 3 |

One live connection of a masquerading VM timed out in those runs. It was not captured. That run outlasted conntrack's 60 s for a half-closed connection, and the next, with 600 s, had none.

The simulator found that a notice could overtake a SYN-ACK or DNS response that had been sent within the timeout. Those notices now wait `failover.max_packet_age` longer.

A model tester's 1,072,153 connections through 58 faults had no false close, and left 124 sessions. Three causes made 71 of them:

| Cause | Fix |
|---|---|
| The VM's device dropped a FIN, and an ACK passed it. The retransmission did not advance the end, so it was no FIN | A FIN counts if it ends there |
| The VM never acknowledged a SYN-ACK | The connect counts as abandoned once the VM has ignored a retransmitted one. Without that condition, a seed ended a connection whose ACK was lost in the agent's crash |
| Late data after the ACK of the VM's FIN drew a RST at that FIN. The old tracker ignored it, because a NAT in the VM can send it and other stacks than Linux ignore it | It counts while delivered data is unacknowledged: a live server retransmits that, and the VM's ACK cancels the RST |

Before these fixes, 1,000,000 connections with 3 moves and 3 restarts of the agent left 15 sessions. After early versions of the first two, 150,000 with 6 of each left none.

**What stays.** If a duplicate ACK crosses a RST behind a gap, and the RST that answers it is lost, the session lasts until its idle timeout.

## The number

A counter for the whole host would be shared between CPUs, and would outrun the clock that protects it against a loss of the table (61,000 units a second).
Numbers are compared only within a tuple, so each is the greater of the clock and the entry's last number plus one.

## The table

| Option | Why not |
|---|---|
| Sets of 8, as before | A full set evicts or refuses long before the table is full |
| A table for each VM | 300,000 entries need an index of 1 MB, which random hashes touch at once: 40 GB for the 40,000 VMs of a load test |
| A heap or wheel of timers | The kernel's data path could not update it |

One chained table serves the host. Entries come from a free list, so memory follows the peak number of flows, at 104 bytes each. A VM's share is a count.
The data path only sets an entry's check time to "now" when its phase changes, and the agent scans those times, 4 bytes for each entry.
Only entries need to survive a kill, and a start rebuilds the chains.

## Moves

Entries that replace none lose every close that spans the move: the old host has the VM's FIN, and the new one has built an entry from a later ACK.
So the new host logs the packets that find no entry, applies them to the imported one, and merges its FINs, never its RSTs, into an entry of its own.

The first version gave imported entries the lowest number of the new attachment. That is safe only if no attachment lay between the two, which only etcd knows.
Entries now keep their numbers, so a move copies them without etcd too.

A move whose source agent died exited with 0 and copied nothing, and 69 of 120 later closes leaked. The table outlives the agent, so the move now waits for it for half of the
import's timeout. It waits after the new host has the VM, not before, so that egress never depends on the restart. A copy that still fails makes the command fail.

**`vm attach` ends no earlier session.** It is also how a running VM leaves a host whose agent is dead or cut off, and no node can tell that from a restart of the VM.
The operator can, and `vm detach --force` says so.

## A key that was too narrow

The first `AttachmentKey` packed a VM's id and its move counter into 64 bits, but an id has 64 bits by itself. Every test with real sockets and the simulator use small ids,
so all passed. `shardnat load` draws large ones: its hosts took each entry for that of a departed VM and sent no notice. `peak.toml` then filled the shards' tables
after 90 s, and 16.7M packets were refused as `table_full`. The short workloads end before a leak shows. The key is now a struct, which costs 8 bytes an entry.

With the fix, one valid run of `peak.toml` (seed 1, 32 shared vCPUs) met every strict bound: stalls of 8.0 ms at the crash and 13.7 ms at the pause,
350 stranded first packets, 3 other lost packets, and 315 packets refused as `overload`.
