# Probes missed loss that depends on a packet's size or port

**Found by** a model's review of [the output path's check](output-path.md).

**Symptom.** An uplink that dropped only large packets, or one bad ECMP path to a host, lost packets without end while `status` was healthy.

**Cause.** All pings were small. All probes of hosts left from the worker's port, whereas XDP gives each flow's deliveries another.

**Fix, uplink.** Every third ping of a shard or router has 1,400 bytes, or the VMs' MTU if that is less. `IP_PMTUDISC_INTERFACE` keeps the sender's kernel from fragmenting it.
If all were large, a gateway that ignores large pings would make every shard unusable.

**Fix, hosts.** With XDP, a worker's direct probes leave from 16 further sockets. Nothing reads those, and a firewall need not admit their ports, so the probe names the port for the echo.
A host of 0.5.0 answers to the source port. So a probe uses these sockets only if the echo of the previous one has named its port.

**Cost.** A gateway that ignores large pings makes all uplinks lossy, which is a warning. Each shard sends it 40 kbit/s, and each router 190. A bad ECMP member on the paths from all
shards to all hosts can make them relay many hosts in user space; that was not measured.

**Not fixed.**

- 16 ports miss a given one of 4 paths with a probability of 1%, and of 8 with 12%. Pings have no ports, so they take one member of a bond, and one path beyond the gateway.
- Loss under about a fifth. I removed the threshold from `IsLossierThan` and kept only the comparison. A shard that loses 10% then kept its slices for 0 s of 60, not 43. But in 20 seeds
  of 40 s, a gateway that ignores 4% of all shards' pings moved slices in 5, not 0. That was [a bug before](bug-shared-uplink-fault.md), so the change was dropped.

**Tests.** `test_uplinks_that_drop_only_large_packets_are_noticed`, `test_lowered_mtu_of_the_uplink_is_noticed`, `test_flows_resume_while_an_ecmp_path_to_a_host_is_cut` and
`HostOutputTest.ProbeNamesAnEchoPortOnlyIfTheLastEchoDid`. `LossyUplinkTest.ShardThatLosesATenthOfItsOutputHandsItsSlicesOver` is expected to fail.

## The fix left the worker's own port unprobed

**Found by** a model tester, who dropped only that port's datagrams to one host. Fragments, which the worker delivers, were lost for all 4 s of the fault.

**Cause.** While the probes from the 16 flow ports were answered, none left from the worker's port.

**Fix.** Every third direct probe does. Fewer samples of the flow ports would more often end the relay while a path is still bad. So those ports now take turns, and one whose probe
was lost is used again until it works. Every second probe was tried first. By calculation it finds a bad flow port later than before, and every fourth exceeds 3 s with 1,500 hosts.

**Cost.** A fault of the worker's path alone is noticed up to two probe intervals later than in 0.5.0. One bad port of the 16 keeps a host relayed.

**Tests.** `HostOutputTest.EveryThirdProbeUsesTheWorkersPort` and `HostOutputTest.FlowPortIsProbedUntilItsProbeIsAnswered`.

## A cut path was only ever lossy, never silent

**Found by** `test_flows_resume_while_an_ecmp_path_to_a_host_is_cut`. With 3 of 4 paths cut, TCP flows had gaps of 3.2 to 3.4 s in 3 of 91 runs (median 1.5 s).

**Cause.** After a lost probe from a flow port, the next left from the worker's port, in case the host had been rolled back to 0.5.0. Its echo ended the retries.
So the relay waited for the verdict "lossy", which takes four losses, and could miss TCP's retransmission at 1.4 s.

**Fix.** The retries keep the port. They return to the worker's if a relayed echo shows 0.5.0, or after three probes without an echo on any path.

| Cut paths of 16, in their worst position | Loss in the simulator, before | After |
|---|---|---|
| 12 | 1.6 s | 1.1 s |
| 8 | 2.2 s | 1.7 s |
| 1 | 3.2 s | 2.7 s |

The end-to-end test's longest gap was then 0.65 to 0.67 s in 10 runs, so it requires 3 s of TCP flows too.

**Open.** Each good port before the first bad one costs 1.5 probe intervals: 0.15 s, or by calculation 1.1 s with 1,500 hosts. To try all 16 within a second,
a worker that delivers to 2,000 hosts would send over 32,000 probes/s instead of 2,600. That was not built.

**Tests.** `EcmpPathTest.TcpRepliesResumeInTimeIfThreeQuartersOfThePathsAreCut` and `HostOutputTest.RelayedEchoThatNamesNoPortEndsTheUseOfFlowPorts`.
`EcmpPathTest.TcpRepliesResumeInTimeIfOnePathIsCut` is expected to fail.
