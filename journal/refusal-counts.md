# Counting each refusal once

## Problem

Load runs counted more refusals than first packets were lost: 1, 7 and 707 at scale, and 141 on the large pair. The
simulator did not compare the two. Once it did, 53 of 1,000 seeds failed, and so did 30 of the 36 cases of
`sim/scenarios/refusal_count_test.cc`, which fails an owner in six ways while it refuses 1,000 flows/s.

| Cause | Error in that test |
|---|---|
| A refused packet stays in the router's replay ring until the next ack. After a failure its copy was refused again, or admitted after the VM had got an ICMP error. | 1 to 8 too many |
| A deposed owner that still had one router counted the timeouts of packets that the other routers had replayed. | 35 too many |
| A stalled or unrouted owner counted no timeout at all, although only its last packets were replayed. | up to 855 too few |

## Options

- **Count a refusal when the router has confirmed the ack.** Not built. The counter would lag the ICMP error by up to
  45 ms, and the copy of an uncounted packet could still be admitted.
- **Tell the router to remove the frame from its ring.** Not built. That message is lost in the very failures that cause
  a replay, and a lookup passes through several rings.
- **Replicate a fingerprint of each refused packet.** Chosen. A refusal with an ICMP error already waited for a barrier,
  so the record adds no round trip. The packet path pays one branch while no refusal is recent.

At first a copy was a packet with the same fingerprint that arrived within 900 ms of the first one's *arrival*. Measured from the
refusal, a packet that timed out after 900 ms would have blocked its sender's identical retransmission at 1 s.

An owner without a buddy cannot replicate fingerprints. In 0.2.0 it left out the timeouts of packets that arrived
shortly before their router's link failed or the worker stalled, and counted all others.

## Late copies

The comparison of totals still failed in about 1 seed of 2,000, but any lost packet hides an excess in a total. A temporary
check for each flow failed in 100 of 5,000 seeds, one of them with single faults. The traces showed three causes.

| Cause | Fix |
|---|---|
| A shard that was paused for 990 ms relayed its copy after the 900 ms had ended. This needs only one fault. | The host puts its clock, in ticks of 64 ms, into the last free byte of the tunnel header. It is part of the fingerprint, so a retransmission always differs and an entry can stay for 5 s. |
| The slice moved to a replica that had got a snapshot after the refusal. | Snapshots carry the entries. |
| The map changed, and the copy went to the new home. | A recently refused flow keeps its bucket held and is in the holder's summary, so the copy reaches the slice that knows it. |

They were not measured separately. Together they leave 42 of 20,000 seeds with an excess for some flow, none with single
faults, and 1 with an excess in the total.

Counting only packets that are not marked as replayed was considered. It can never count twice, but omits every refusal of
the 50 ms in which a dead owner was still routed, under the most common fault.

## Two rules instead of a patch for each seed

0.2.0 still overcounted in about 1 seed of 10,000 in total, and in 3 of 3,000 for some flow. Only a replay duplicates a packet, so
a refusal is safe to count in exactly two cases:

1. **Its fingerprint is committed**, so every later copy is dropped, and no earlier copy had a session.
2. **The packet has no copy.** This is the only option for a timeout or a full queue.

0.2.0 guessed the second from its own link failures. `sim/scenarios/refused_copy_test.cc` has four cases in which the guess was
wrong: a full queue counted at once, before the ack; the router's link failed and the shard's did not; the buddy replayed what it
had relayed; and the replay was on an earlier hop of a lookup. Two more cases break the first rule. All six fail on the old code.

| Option for the second rule | Result |
|---|---|
| Bound a copy's age, and count after that if still the owner | Not built. A deposed owner would omit seconds of refusals, and the existing test allows 120 ms. |
| Count only unmarked copies | Not enough. The original is unmarked, and its copy can be admitted. |
| A lagging successor drops marked copies | Not built. It loses first packets, and does not cover a timeout on a previous holder. |
| Mark the copy, and tell the original's receiver of the replay | Chosen. No packet is delayed, only its count. See docs/protocol.md. |

The outbound header has no spare bit. A mark of map version 2^32 - 1 would make a 0.2.0 shard pull a map that does not exist, so
the mark is version 0. The notice takes the bundle's reserved byte. Two mixed clusters with the 0.2.0 binary kept all flows
through restarts, a drain, pauses and a crash.

The check for each flow is now permanent. Each row adds to the previous one:

| Step | Seeds with an excess for some flow |
|---|---|
| 0.2.0's rules | 3 of 3,000 |
| Marks and notices. A possible copy is not refused if a timeout is below 5 s | 1 of 20,000 |
| Instead of that timeout test, remember the flows that ended early | 3 of 20,000 (a new etcd fault made the seeds 65% longer) |
| A holder sends a flow's fingerprints ahead of its lookup. A refusal waits until the log accepts its record | 1 of 20,000 |
| A long stall counts as a replay | 0 of 105,000 |

- The timeout test was safe, but a bad trade: in 3,000 seeds it left 157,570 of a million committed refusals uncounted and without
  an ICMP error. Remembering ended flows leaves 6,153 of two million.
- The four failures in rows 2 and 3 had one cause. The old home refused a packet, the new home admitted a retransmission, and that
  session translated the first packet's copy without asking the old home. Dropping marked copies on young sessions would have lost
  packets of established UDP flows.
- In the last failure a shard resumed after 1.1 s and took the elapsed time as proof, before it had read the notices.
- Review, not a seed, found that a refusal behind a log backlog was counted although its fingerprint had not been logged.

## Cost

Marks and notices lowered the counted timeouts in 3,000 seeds from 44,500 to 35,300, with the same number of lost first packets.
Most seeds have a fault every few hundred milliseconds. `RefusalCountTest` passes with its old lower bounds.

`slice_benchmark` before and after, alternately on a quiet machine, with the other changes of that hour included:

| | Before | After |
|---|---|---|
| Established packet | 80.9, 78.5, 77.8 ns | 82.2, 80.2, 80.6 ns |
| Connection attempt | 1,359, 1,318, 1,296 ns | 1,461, 1,404, 1,407 ns |

Some of those attempts are refused, and a profile shows 15% of the time in the fingerprints and their new index by flow.
That benchmark missed a larger cost. With `tcp_closed` at 1 s, every ended session was remembered, and a shard saturated at about
230,000 connections/s instead of 370,000. The two hash tables were then replaced by chains that need no erasure.

## What remains

docs/guarantees.md lists the packets that the counters omit, and the bounds of the fingerprints' memory. Three gaps are known from
reasoning, and no seed has shown them:

- For a relayed packet the proof rests on time. An original that is over 2.5 s behind its replay counts.
- The message with a flow's fingerprints can be lost while its lookup arrives, and holds at most 64.
- A host can send map version 0 itself. The timeouts of its own VMs then count as drops.

## Refusals by an overloaded router

A rolling restart at peak with overloaded routers counted 29,377 refusals for 29,054 lost first packets. Routers counted every SYN that they
shed. A VM also repeats the SYN of an admitted connection, if its server is silent or its SYN-ACK is late or lost, and overload makes that common.
`RouterRefusalCountTest` reproduced it with one VM, and was removed with the user-space router in 491f424. The peak run was not repeated, so this is a cause of its excess and maybe not the only one.

| Option | Result |
|---|---|
| The router remembers the SYNs that it passed | Not built. It would parse every packet outside overload too, and a retransmission can take another router |
| The host marks a SYN that it has sent before | Chosen. `router_overload_syn` then counts connections, and repeats have their own reason |
| The same with a Bloom filter | Not built. Its false positives would hide refusals in just the floods that cause shedding |

A restarted host has forgotten its SYNs, so a few repeats can still count. A connection whose first SYN was lost elsewhere does not count.

The rolling restart was then run on 8-vCPU VMs at 28% to 42% of its load, with all four routers confined to one CPU for 25 s. All runs were invalid, and lost millions of packets.
No run counted more refusals than lost packets. Two of three counted too few, as did one run of 0.3.0, because full sockets dropped first packets.

## Without link state

The tunnel has no link on which to tell a shard of a replay, so timeouts counted although a successor had admitted their copies.

| Option | Result |
|---|---|
| Probes carry the rounds that the router has replayed | Not built. It covers neither a host's replay nor an earlier hop of a lookup. A waiting packet also keeps its round unconfirmed for 900 ms, so any route flip would void all of that time's refusals |
| Count once the epoch is confirmed after the copies have become too old | Chosen. Only a successor can admit a copy without knowing its fingerprint, whoever made the copy |

At first a crash lost the count of the last 38 packets in `RefusalCountTest`, which awaited a read of etcd. A copy now opens no session in the last 100 ms
of the timeout, so the confirmation exists when the original times out. An owner without a buddy during an outage of etcd gets no confirmation, and
must still count (P4). It does so after 20 unanswered barriers while it reaches a peer and every router. A peer alone was not enough: two shards were cut off together. A timeout of 1 s did not work: a paused owner took its pause for the outage.

The fast path cannot check fingerprints. A UDP session whose flow has recent refusals therefore stays with the worker until they are forgotten.

## Copies that reach the same owner

A waiting packet keeps its round unconfirmed, so one false route flip replays up to 900 ms of an isolated owner's first packets. If the buddy is
late too, the copies return to the owner. Any copy's arrival voided the count of its original: a load test counted 78 refusals for 151 lost packets.

| Option | Result |
|---|---|
| Forget a copy when it is dropped | The original times out first, while its copy is still queued: `RefusalCountAfterReplayTest` counted 1,515 of 2,415. Dropping a second copy also erased the record of the first, so a delivered SYN counted as refused |
| Only a copy that was translated or relayed voids the count | Chosen: 2,415 of 2,415. A queued copy is harmless, because it meets the fingerprint before it can leave. A shed packet has no such entry, so any copy still voids its count |

Pausing the owner or a router did not reproduce this in the simulator. Dropping both replicas' datagrams to the routers for 8 ms did.
