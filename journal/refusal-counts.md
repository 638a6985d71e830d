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
  so the 17-byte record adds no round trip. The packet path pays one branch while no refusal is recent.

A copy is a packet with the same fingerprint that arrives within 900 ms of the first one's *arrival*. Measured from the
refusal, a packet that timed out after 900 ms would have blocked its sender's identical retransmission at 1 s.

An owner without a buddy cannot replicate fingerprints. It leaves out the timeouts of packets that may have been
unacknowledged when their router's link failed or the worker stalled (`shard/replay_windows.h`), and counts all others.

## What remains

The counters can be low after a failure: by the packets that waited on a crashed shard, and by up to 120 ms of packets
that might have been replayed but were not.

With the check in every seed, 2 of 4,000 still failed, both with two shards paused at once. In one, a copy outlived the
900 ms inside a paused shard. In the other, the map changed meanwhile and two homes each refused a copy. Exactness there
needs an identity and a cluster-wide record for each packet. The seeds therefore check the count only under single faults.
