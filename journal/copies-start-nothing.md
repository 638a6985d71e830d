# A copy starts nothing

## Problem

A replay presents a packet twice, and no survivor knows what became of the original. 0.6.0 let the copy do all that an original does, and then tried to give the two one result:
four tables of fingerprints, a log record, a snapshot section, fingerprints behind lookups, a tick in each header, and refusals that counted only after a confirmation ([refusal-counts.md](refusal-counts.md)).
Three known issues remained in which a refused packet was delivered or counted twice. In a fourth, a server with SYN cookies read a request twice.

## Rules

They are in `src/fastpath/copy_rules.h`. A copy opens no session, and is never refused or answered. A SYN's copy is dropped. A datagram's copy needs a session that the replica knew 50 ms before
the packet existed. A copy of first data loses its payload and FIN. `src/slice` lost about 700 lines.

| Choice | Rejected | Reason |
|---|---|---|
| The commit time is stamped in the poll after the commit | The time of the previous poll | A later time only drops a copy. After a pause, an earlier one would pass a refused packet's copy |
| 64 bits of nanoseconds | A coarse time of 67 ms; 32 bits of milliseconds | The first loses copies for up to 134 ms. The second wraps within the life of a flow |
| A margin of 50 ms | 20 ms | Ages omit the network's delay, and 2% of clock drift over 900 ms is already 18 ms. Not measured |
| A datagram that times out is a refusal unless its session is older than itself | Counting every packet that could open a session | The other replica may translate its copy |
| A referral's target drops a copy | Revoking the referral, as for any other packet without a session | The original would have to be referred again |

## What the first version missed

**The buddy relayed first packets to a dead owner.** Routers leave an owner after 7 ms, but the buddy's link to it times out after 60 ms. The buddy relayed in between, and relied on its own copy,
which the new rule drops. It now holds a first packet until the owner has run after its arrival, as it already did for copies. That adds up to a heartbeat interval to a relayed first packet of an idle slice.

**A new buddy knows no session for long.** One seed of 800 lost a ping of an old flow: the owner failed 30 ms after its buddy was replaced. The rule is right, because the snapshot does not say
when a session was committed. The checker now knows when each slice got its newest replica.

**A snapshot includes pending sessions.** An owner was cut off just as its learner became the buddy, and refused the datagrams that waited for a commit. After its takeover the buddy delivered their copies,
because it had stamped the sessions on arrival. A table's sessions now get their times when the replica first has a lease or owns the slice.

## The simulator's excuse

`StrandedPackets` follows each original from hop to hop. A packet is excused only if it is of one of the three kinds, and a link has lost the original, or its copy was replayed while the original's last node
had failed or was cut off. It first required a copy on the network in both cases, which missed the copies that a relaying replica gives to itself.

## What the margin cannot cover

One seed of 1,500 delivered a refused ping. The network held its copy twice, for 1.2 s in all, which is no part of its age, and a later ping had opened the session meanwhile. No margin is safe against an unbounded delay, and
a larger one loses the copies of more live flows. The checker already excused a packet that the network had delayed until it looked new. For such a copy, that now takes 50 ms.

## A reply instead of a clock

That excuse hid a wrong count, and the margin also cost the first 50 ms of flows that had long been answered. A rule without any margin needs a cause and its effect:

| Option | Result |
|---|---|
| Compare the copy's send stamp with that of the packet that opened the session | Wrong if the original overtakes the opener. Stamps count 67 ms, and each session would store one |
| The owner's commit says whether it has refused anything lately | The tables of refused packets again, and a deposed owner's refusals are missing |
| Only answered flows keep their copies | A one-way flow, such as syslog, would lose packets at every failure |
| **The host marks the datagrams of a flow that has had a reply. Other copies need a margin of `max_packet_age`, plus 5% for drift** | Chosen |

A reply proves that both replicas had the session before the marked datagram was sent, so no shard counts that datagram as refused for a timeout. The proof is void if the session has
expired and a marked datagram has opened the next one. That session gets connection number 1, so the table needs no new field, and a session with a number ignores the mark.
This includes DNS, whose sessions a notice can end. The margin is now the delay at which the checker has always counted a packet as a new one.

The price: a flow without a reply loses its copies for 1 s instead of 50 ms after its start, and after a replica's snapshot. The larger margin also fixed seed 2007066,
in which a deposed owner refused a ping whose session its successor had committed 140 ms earlier. That remains possible if the owner stays unaware for over a second.

## Still refused and delivered

`RefusedCopyTest.DeposedOwnerRefusesNoDatagramThatItsSuccessorDelivers` reproduces that case, and is expected to fail. A datagram that times out in a lookup is the same kind:
the shard that counts it cannot see the session, and without a reply the host does not know that there is one.

| Option, not built | Fault |
|---|---|
| Only answered flows keep their copies | See above. It is the only exact rule, and would delete the commit times |
| The host also marks a flow that is older than the margin | A one-way flow that is refused for over a second would no longer be counted, in every outage of a buddy |

## Large packets

The host marks a whole large packet as first data, and a replay cut each of its segments, up to 64 KB. The shard now compares a segment with the start of the packet's range.

## A killed process

XDP reported a stopped worker only after its heartbeat of 60 ms, and the first packets of that time were lost. The process now holds a robust mutex in the fast path's tables, which the kernel marks
before it frees the process's memory. A closed socket would come after that. A pause has no such signal, and still costs the 60 ms.
