# One bound on a packet's age

## Problem

With every shard stopped for 70 to 110 ms at a time and 20 ms between, 0.3.0 misdelivered up to 595 packets in 3 of 9 load runs. Other
runs had 2 million duplicates and packets 13.7 s old. The 1 s limit applied to each link and each queue separately. A router replayed a
frame to the buddy, which relayed it to the paused owner, and both copies were replayed at the next pause, each with a new age.

The simulator had missed it, because it never paused all shards repeatedly and checked neither age nor copies. It now checks both
from the nodes' devices. On the old code `PacketAgeTest` fails in the first 250 ms of pauses.

## Measuring transit without synchronized clocks

A frame must carry its age, and the receiver must add the time in the network and in its own socket.

| Option | Error for each link | Result |
|---|---|---|
| Count only the queues that the code sees | Omits a pause of the receiver | Not a bound |
| A bundle is younger than the one that it acknowledges, as in 0.3.0 | Up to a heartbeat interval (100 ms for hosts) and the ack delay. A pause counts twice: on the input, and through the old ack on the output | Not built. The errors of four links would use a third of the limit, and a 500 ms stall would lose packets |
| The same with the ack delay in each bundle, as in QUIC | A pause still counts twice | Not built |
| The sender keeps a lower bound of the receiver's clock, and stamps that | The reverse delay, and about 5 ms of rounding | Chosen |

The errors in the table are reasoned. `SocketWaitTest.PausesBelowTheBoundLoseNoPacket` and `PausesOfTwoNodesAddUp` succeed the test that measured the last one: two stalls of
44% of the limit deliver the packet, and two of 52% do not.

The tunnel had no spare byte. The age and the replay mark fit in the frame prefix, and the stamp took 8 bits from each of the bundle's two counters.

## Copies

A replayed frame is marked and never replayed again. I expected that a single crash would need two replays, because a buddy can relay a copy
to the dead owner before it has noticed the crash, and I first reserved two bits. With one replay every scenario and 400 seeds pass, including
those that allow no loss in a crash or pause, so the count became one bit. Timing that differs from the simulator's can still lose such a copy. It counts as `replay_limit`.

An audit then lost five datagrams in one crash, because two routers detected it over 100 ms apart. The buddy got the first router's copies before it expected a takeover,
and relayed them towards the dead owner. A copy now waits for a sign that the owner is running. Through a router I first waited for a whole heartbeat timeout, which
delayed a handoff across a cut link for 109 ms, over its bound of 100 ms. Two intervals fit. A running router that hears the owner's last heartbeat over 55 ms late can still lose a copy.

A seed then lost a copy whose lookup went on to another worker of the crashed shard, 14 ms before the router declared that link down too. A router now holds
a copy whose next hop has missed a heartbeat. A second replay would also have covered this, but would multiply the bound below.

The bound is not two deliveries. Each link on which the original goes to a shard retains it. My first check allowed 5, and 8 of 400 seeds
exceeded that: in the one I traced, a lookup had crossed one link five times before that link failed. The check now allows 19, and the scenario without lookups 3.

One seed in 1,450 still exceeded that. A buddy with an outdated report relayed a frame through a router that sent it back, about 150 times, and the router
retained each round. A router now gives the replay mark to a relayed or passed frame that it sends to a backup. The mark also makes the buddy wait before the next round.

## First packets behind a slow buddy

A first packet could wait 900 ms for admission and then 900 ms for its commit. Under one bound, a queue that is always full admits only packets
with no time left. `FailoverTest.SlowBuddyLimitsAdmissionButNotEstablishedFlows` offers 375,000 flows to a buddy whose commits take up to a second:

| Variant | Flows admitted | Lost and not counted |
|---|---|---|
| 0.3.0, with two waits | Over 10,000 | 0 |
| One bound, oldest first | 430 | 12,451 |
| Refuse a packet whose age plus twice the measured commit delay exceeds the bound | 430 | 14,636 |
| Newest first while the oldest is near its timeout, and a refusal if the commit comes too late | 8,008 | 0 |

The measurement failed because such a buddy keeps counting as absent, which reset it. The last variant was chosen, and the test's minimum lowered from
10,000 to 7,500. The session of a packet that is refused at its commit stayed until its idle timeout, but [is now deleted](bug-session-lifetime-leads.md).

## Timing rules

0.3.0 required quarantine > lease + fence grace + 2 x packet age, and shrank the grace, the age and the hosts' heartbeat to fit. The age also
scaled link health, hold-downs and route withdrawal. So `failover.lease=14s` cut a hold-down from 5 s to 2 s without a word.

Workloads and checks set only the lease and the quarantines, with a lease of half the quarantine, and some quarantines are as short as 2 s.

| Option | Result |
|---|---|
| Keep the rule, and refuse what does not fit | Refuses every quarantine up to 4.5 s |
| Shrink only the age, with a warning | Still a derived timer, and one that differs between nodes if their files do |
| Tighten the rule, and choose a default that fits | Chosen |

The age now counts once. The lease and the fence each stop a deposed owner, so they are two rules and not a sum. The old rule had no term for
clock drift, which is now a factor of 1.05. With a 2 s quarantine that leaves 904 ms, so the default is 900 ms. For a still shorter `port_reuse_delay_s`,
`shardnat load` passes `failover.max_packet_age` explicitly. A hand-written configuration with such a quarantine is refused, and the error says what to set.

Link health has its own key. The payload store's lifetime and the window in which a relayed packet may have a copy were 3 x 1 s and 2.5 s, sums of
guessed waits. Both are now the packet age itself. The 5 s memory of refused packets stays fixed, and a rule limits the age to 3 s.
The simulator's short timers had an age of 240 ms for each queue, and now have 480 ms for the whole path.
