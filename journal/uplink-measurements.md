# Verdicts on an uplink that chance does not decide

**Problem.** Two scenarios passed only with their own seed, so any new datagram broke them. A shard that lost 30% of its output still lost packets after 3 s with 21 of 40 seeds.
Behind a gateway that ignored half of all pings, the test expected a false silence that depended on the seed too. Ten pings a second are too few: 3 s give 9 losses on average, and the verdict needed 8.

| Option | Result |
|---|---|
| A lower threshold | 3 losses against 0 happen once in 8 times when a shared loss begins |
| 50 pings a second, as routers send | 3,200 a second for 64 shards, at a border router that limits them |
| Fewer pings while all is well | A silent uplink must hand over in about a second, and the first loss of a 30% fault must come early. Not done |
| More pings on the shard that has lost one | Calculated: 88% success. The limit is the evidence that the *other* replica is clean: 20 of its pings since the first loss |
| More pings on both replicas | **Chosen** |

**Measurement.** A lost ping starts 15 probes with 10 extra pings each, and a flag in the shard's report makes the other replicas of its slices do the same.
Only concurrent measurements are compared, because an older clean one says nothing about a shared loss that has just begun.
A shard measures at most once in 25.5 s, and does not pass a request on. So a limiter cannot sustain the bursts, and the mean stays under 16 pings a second.
A fault that begins in that pause is left to the first pings, and takes about 4 s at 30%.

The extra pings leave together, and a probe without any answer counts as one loss. Spread over the interval, a brief outage would look like heavy loss.
They have their own counts, since 10 answers for each good probe would dilute a flapping uplink's losses.

**Silence.** The fourth and fifth of five unanswered probes have extra pings, and any answer ends the run. That replaces the threshold that grew with recent losses, and its delay of up to 1.5 s.
From the second probe on, the extra pings would by calculation keep a nearly exhausted limiter at 68% loss.

With the quick verdict in place, the margins for the first pings rose from 8 to 12 losses, and from 32 to 40.

| Seeds that fail | Before | First version | Final |
|---|---|---|---|
| `ShardWithALossyUplinkHandsItsSlicesOver/RandomLoss` | 21 of 40 | 0 of 40 | 0 of 100 |
| `IgnoredPingsTest.MoveNoSlice`, four fractions | an expected failure at 50% | 1 of 160 | 0 of 400 |

I guessed that the one failure was 12 first pings against 0. It was 73 against 33 of 150 extra pings, which met the rule of 40 more. That rule is for flapping behind a lossy gateway, so measurements no longer use it.

A loss of 10% still keeps some slices with all 100 seeds. `HostBehindALossyPathIsReachedThroughAnotherShard/RandomLoss`, which concerns another monitor, fails with 3 of 100.
