# A machine's loss seemed to lose packets of established flows

**Found by** the measurements of 0.7.0: `peak-machine-losses.toml` reported 7 to 12 lost packets in 20 losses, against a bound of 0. `peak-fault-kinds.toml` reported 126.

**Trace.** A copy of the workload with 4 shards, 20,000 flows/s and 12 losses reported 14. Each was sent 1.000, 3.000 or 7.000 s after its flow's start, within 10 ms of a crash, and its flow ended by the handshake's timeout.
They are the SYNs that the crawlers repeat to the 3% of servers that never answer. At peak a shard gets 100 of those a second, so 5 ms of detection lose 10 in 20 losses.

**The gateway is right.** [A copy replaces no SYN](../docs/failover.md#what-a-copy-may-do), and none of these flows was established.

**The checker was wrong.** It took a SYN for stranded only if its flow had not been admitted yet. The record now marks every lost SYN. A SYN-ACK, and a SYN that was sent over 100 ms from a fault on its path, still count as lost.
The bound on stranded packets is unchanged, and covers the repeated SYNs too.

**Rejected.** A SYN's copy could use an existing session. But a buddy that translated SYNs [once opened a connection that its owner had abandoned](where-the-time-goes.md#an-abandoned-session-that-the-buddy-used), and the gain is one SYN in two losses.

**Wrong guess.** "A flow's second or third packet" had suggested the handshake's ACK or the first data.

**Result.** The same copy, with a `failover.hold_down` of 1 s so that the slices return between the faults, lost 0 packets in 12 losses and stranded 430, in one valid run.
With four each of crashed processes, pauses and failed outputs it lost 53. All were repeated SYNs, 110 to 310 ms into a failure of a shard's output.

**At the full peak**, [four valid runs](cost-of-the-fixes-0.8.0.md#failover-with-the-default-settings) lost 0 packets in 80 losses. Two of 0.7.0 on the same machine as three of them lost 10 and 7 by its checker.
The first two examples of each were packets 2, 2, 3 and 4 of their flows, sent 1.000, 1.000, 3.000 and 7.000 s after the start, and each flow ended 67 s after its start: at the handshake's timeout after its last SYN.

**What that leaves.** While a shard's output has failed, routers send to the buddy within 8 ms, but the buddy relays each SYN to the owner, whose output loses it. For 320 to 335 ms those slices admitted no flow,
and lost 1,500 to 1,600 first packets, which their VMs repeated after 1 s. That is the time in which the owner's pings, 100 ms apart, show the failure. It keeps the bound of 1 s for admission.

**Test.** `CheckerTest.RepeatedSynIsStrandedLikeTheFirstButASynAckIsNot`.
