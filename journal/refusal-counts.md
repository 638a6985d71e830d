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

An owner without a buddy cannot replicate fingerprints. It leaves out the timeouts of packets that may have been
unacknowledged when their router's link failed or the worker stalled (`shard/replay_windows.h`), and counts all others.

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

## What remains

The counters can be low after a failure: by the packets that waited on a crashed shard, and by up to 120 ms of packets
that might have been replayed but were not.

When faults overlap they can be high. In the seed that fails in total, an owner without a buddy counted a timeout and was
deposed, and its successor refused another copy. Such an owner must count, and can tell nobody.
Another 20,000 seeds had that once more, and one other cause: the copy of an admitted SYN arrived after its connection had closed
and expired. That needs a closed timeout below the life of a copy, such as the simulator's 300 ms.
