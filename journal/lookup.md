# Lookup along previous holders

The rules are the starting design's: a version floor in the log, a barrier before a miss, a RST or a release, and a
restart under a newer map. `src/slice/lookup_test.cc` scripts each counterexample against the real code. This
entry records where the implementation differs, and why.

## Two passes instead of one

This is the design of 0.1.0. [Summaries](first-packet-latency.md) later removed the first pass's barriers, except for a SYN
that its home sends to a holder.

A holder's miss counts only after its buddy's ack. If every relayed packet waited for that, then for the 60 ms
after a buddy's silent crash an established flow would stall behind a shard that has not failed. If a holder
without a buddy always relayed at once, marked unconfirmed, a first packet that met a buddy replacement would be
lost, and its sender would wait 1 s.

The packet's kind says which case is likely:

| Packet | First pass | If the home finds no session |
|---|---|---|
| SYN | Each holder waits for its barrier, up to 900 ms | Admit |
| UDP, echo request | Each holder waits up to 10 ms, then relays unconfirmed | Admit, or repeat with full barriers if a miss was unconfirmed |
| Other TCP | No barrier | Repeat with full barriers, then RST |
| RST, ICMP error | No barrier | Drop |

A plain 10 ms timeout without the second pass was the first idea. It would never admit a UDP flow through a
holder whose buddy takes 20 ms to ack.

## One version floor per slice

The starting design keeps the floor per bucket. One number per slice needs one log record per map version. The cost is
that a slice which has heard of a newer map delays all its new flows, not only those of moved buckets, until
the map arrives from etcd or a peer. A version that a host claims never raises the floor, or one host could
stop a slice's admission.

## Releases by scanning

A holder must know which buckets are empty. Per-bucket counts would cost a bucket hash and a cache miss for each
Create and Delete on both replicas, at all times. But a holder creates no session in a held bucket while the
map version stays the same, so a scan of the table is exact. It runs once a second, 512 sessions per poll,
and only while the slice holds buckets.

## A barrier before a refusal too

The starting design puts a barrier before a RST, but not before the ICMP error for a cap or for ports. The independent
audit saw a resumed, deposed owner send that error 2 ms after its successor had admitted the same datagram.
Refusals now wait for a barrier, and are counted only then.

## Found by the scripted scenarios

- A shard without its etcd watch never got the map from the only peer that had it. Peers rotated every 30 ms
  and requests went out every 50 ms, so the same peer was skipped in every round.
- An undrain gave a slice a set of buckets disjoint from its old one, because the rebalancer avoided buckets
  with holders and counted the slice itself as one.
