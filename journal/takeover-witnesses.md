# Takeover without routers

Routers used to tell a buddy that its owner was lost, and which record version they had seen. A BGP fabric can do neither. The buddy's own
link is not enough: an owner that is only cut from its buddy must keep the slice, or the two depose each other for ever.

| Option | Result |
|---|---|
| Other shards as the only witnesses | Two shards have none. An owner that is cut from all shards is deposed, and so is a healthy one by a buddy that is cut off |
| An etcd lease for each worker | Not built. etcd's leases last seconds, and every worker would write all the time |
| etcd as the only witness: an owner without a buddy rewrites the record, which falsifies the buddy's swap | No record version is checked after a restore, and an owner with a slow path to etcd loses the race |
| Both | Chosen. Shards can veto or delay the swap, and the rewrite decides when none is reachable |

The race is decided by the order in which two requests reach etcd, not by its latency. The two ends of a link time out up to one heartbeat
interval (15 ms) apart. The owner submits 5 ms after its timeout and the buddy 30 ms after its own, so a takeover comes 75 to 90 ms after a crash.
The buddy counts that time in rounds of queries, so a stall that it shares with the owner counts as one round.

## What was wrong at first

The first version waited 2 s after any rewrite, and forgot a rewrite if its link to the owner was up.

- A seed cut an owner from routers and shards at once. It noticed its buddy 8 ms before its last router, and rewrote the record. New flows waited 2 s.
- The buddy can see the rewrite before its own link times out, and would then have taken over from a live owner. No test showed it, because
  both ends of the unit tests' links time out together.

The buddy now counts the generations since the owner's last offer. Its timeout starts at 150 ms and doubles with each, up to 2 s.
The cost is 1.5 writes a second for each slice that has no buddy, where it was one.

The crash of an owner that had been cut from all shards for 3 s then stalled packets that need a worker for 1.9 s, in `workloads/partitions.toml`.
Rewrites every 30 ms would have fixed that at 33 writes a second for each slice. Instead, the buddy takes the arrival of the slice's traffic as a sign that the fabric
has lost the owner, and swaps after 75 ms of it. A buddy that has never heard this owner ignores that sign, or replicas on different routers would swap for ever.
That workload's lease is so short that the buddy had no route left. So a buddy also announces while fresh rewrites name it, which a replaced buddy never sees.
Without a lease it can do nothing else with a packet, so the first one starts the takeover. Routers use that route only after a detour, or one router's cut from the owner would cause a takeover.

## Health

Routers also reported an owner that was slow, lossy or cut from them. The owner now judges itself, and hands over if the buddy's acks show
better health for 300 ms. That handoff skips the flush of checkpoints and does not need a synchronized buddy: with half of its datagrams lost, an
owner may never have one. If both replicas are unusable, the owner tries its first four candidates once in each hold-down. Only a learner reports its health,
so an unbounded search would make every slice visit every shard during an outage of the fabric.

## The rewind is gone

It shortened the wait for a buddy after a false takeover ([admission-after-takeover.md](admission-after-takeover.md)). A pause now has to last about
twice as long to cause a takeover, and established flows do not wait for one. After a longer pause on a slow network, new flows again wait for a
whole snapshot, as they do after a crash: 0.9 s in that entry's scenario with a round trip of 10 ms.

That wait is still open. In `OpenFaultIssuesTest.FlowIsAdmittedDuringASlowSnapshot`, an expected failure, 30,000 sessions need 1.95 s at 10 Mbit/s, and a SYN that is sent at the
takeover is lost. A learner with a partial table cannot take over, so counting its acks would confirm mappings that one more crash loses.

A prototype sent only the bytes in which an entry differs from the previous one of its chunk, with a bitmap. That snapshot shrank from 2.19 to 0.98 MB, and from 1,952 to 876 ms.
The SYN was still lost. Any encoding leaves a time that grows with the table, and 0.5.0 could not read this one, so it was dropped.

## The handshake packet that a pause lost

The test of a paused owner had once counted one SYN retransmission. Its cause was not found.

- My guess was that the paused owner's XDP program confirmed replies to its successor's sessions and dropped them as unsolicited. A mutation that
  doubles the time for which it answers probes disproved that: a router leaves the owner when their link times out, before any takeover.
- On commit 2fbee27, 120 pauses under about 1,700 connects/s lost no single connect, and neither did 70 runs of that test's pause cases. One pause
  lost 106 during a stall of a router, and three runs lost UDP replies, all on an overloaded machine.
- With the new takeover, 180 runs of those cases passed, so the test excuses nothing.
