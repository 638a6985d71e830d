# A fast restart of a host agent lost packets

**Found by** model testers of the hosts and of the package.

**Symptom.** An agent that restarted while its first router was down lost about 64 packets. One that started 700 to 900 ms after a crash could lose
all that were queued.

**Cause.** The agent read its devices before any router had answered a probe, and kept no copies until then. The descriptor store's timer was
restarted only by the 200 ms maintenance loop.

**Fix.** Until the first echo the agent keeps copies, and sends them through another router if theirs is still silent 12 ms later. Holding the packets
instead was tried first, but delayed every start in which no router answers probes. A thread of the store restarts the timer every 10 ms. It cannot count
from the death of the process, because the packets of an earlier pause would then outlive their maximum age.

**Cost.** 100 more wakeups a second. A router that answers its first probe over 12 ms after another one causes duplicates.

**Tests.** `HostAgentTest.PacketsBeforeTheFirstEchoAvoidADeadRouter` and `DescriptorStoreTest.RetentionCountsFromTheEndOfTheProcess`.
The second fails if the thread restarts no timer. The first passed without the startup copies once TCP segments waited for the map (see below).
With 64 UDP packets added, it loses those without the copies.

## The backlog is a burst

After that fix, the tester's script still lost 42 to 72 datagrams in 3 of 72 restarts in the deployment's containers. On four busy CPUs, 70 more restarts with a gap
under 900 ms lost at most 6 each. With four times the traffic, a backlog of about 1,800 datagrams, the loss showed:

| Underlay | The agent | Runs with a gap under 900 ms | With over 20 lost |
|---|---|---|---|
| The containers' bridge | Is killed and started | 18 | 7 |
| | Pauses for 720 ms | 30 | 10 |
| The same with a pfifo towards the router | Is killed and started | 15 | 9 |
| The [local cluster's switch](underlay-switch.md), with a ring for each CPU | Is killed and started | 18 | 0 |
| | Pauses for 720 ms | 217 | 1 |

**Cause.** The agent sends its backlog at full speed, and the veth rings to and from the router, of 256 entries each, overflow. That pair counted drops in 24 of those 26 runs on the bridge.
In 10 more lossy pauses, with the counters of every device and node, the devices' drops covered each loss and no node's process counted one. So it needs no restart.
That the first three losses had this cause is an inference. The one on the local switch, of 26 datagrams, was not traced.

**Not fixed.** The pfifo moved the drops to the ring behind the router, because XDP frames get no backpressure. Pacing was not built: the agent does not know the underlay's
buffers, and a backlog that is paced exceeds its maximum age. Nor does it replay a round that a live router has partly lost, which would add to an overload.
`OpenFaultIssuesTest.BacklogOfAHostAgentPassesASmallUnderlayQueue` is expected to fail: after a pause, a queue of 256 loses 752 of 1,000 packets, and one of 4,096 none.

## Many namespaces

A model tester's agent with 200 VMs in their own namespaces took 1.36 s to start, against 0.27 s on 0.5.0. It read every namespace's drop counters
before it started its worker, and now does so afterwards. On a busy machine, the first packet followed the start command by 0.91, 0.54 and 0.51 s before,
by 0.46, 0.45 and 0.46 s after, and by 0.44, 0.33 and 0.25 s on 0.5.0. The rest was not traced, and no test covers this order.

## A restart reset new connections

**Found by** a model tester of the clients: a server with SYN cookies reset 3 to 12 of 18,000 connections in about 22 restarts. 0.5.0 did too.

**Cause.** Without a map, the agent sent the queued segments through a lookup. Once it had one, later segments went directly and overtook those with the cookie.

**Fix.** TCP segments wait for the first map, until 150 ms after the first hello or until there are 16,384. Each echo meanwhile causes a hello, so a dead first router adds no wait.
Saving the map would not have covered an upgrade from 0.5.0, or the move of a host's first VM.

| Runs of the tester's script | Resets | Segments out of order |
|---|---|---|
| Before | 3, 10 | 89, 67 |
| After | 0 in four | 0 in four |
| After, on starved CPUs | 226, 721, 1,830 | 216, 268, 475 |

In the last two of those, the script's own delay line dropped over 40,000 packets. The first did not record that.

**What stays.** A flow whose session is not at its home takes a lookup until its redirect arrives, so a restart can still reorder that one. This was not measured.

**Tests.** `HostAgentTest.SegmentsWaitForTheFirstMap` and `SegmentLeavesWithItsAgeIfNoMapArrives`.

## That limit ended the wait too early

**Found by** a model tester of the clients. When 20 VMs had queued 1,000 segments each, a restart lost thousands of packets, and up to 8 of 18,000 other connections were reset.

**Cause.** The agent read 16,384 segments before its map arrived, and sent them all as lookups, which overflowed the shards' worker queues.

**Fix.** The limit is 262,144, the full queues of 64 VMs. The tester's scripts then lost no message in five restarts with 20,000 or 60,000 segments, and reset no connection in seven.
Leaving packets in the devices needs no limit, but that wait would be no part of their age. It was not built.

**Cost.** Up to about 400 MB during the wait. A greater backlog still ends it.

**Test.** `HostBacklogTest.BacklogOfSeveralDevicesWaitsForTheFirstMap`.

A model tester of the larger hold once saw 68,662 lookups and 35,393 drops with a backlog of only 80,000 segments, on a busy machine. Probably the map took over 150 ms.
Backlogs of 20,000, 40,000 and 96,000 lost nothing. `HostBacklogTest.BacklogOfOver64FullDevicesWaitsForTheFirstMap` is expected to fail.

## The saved map replaces the hold

The hold had two limits, 150 ms and 262,144 segments, and past either one the resets returned. Its two reasons against saving the map no longer hold:
no upgrade from 0.5.0 keeps connections, and `vm attach` now waits until the host has a map.

The agent writes each map beside its flow table, in the tmpfs. A file in `state_directory` would have let a stalled disk block the maintenance thread.
It would also have outlived a reboot, and made a rebuilt cluster believe that the host may have live flows. The saved map serves only until the first fetch,
since a replaced store can reuse its version.

**What stays.** An agent without `$RUNTIME_DIRECTORY`, and one that starts with `[[vms]]` after a boot, send through lookups for the first round trips.

**Tests.** `HostAgentTest.RestartedAgentSendsItsWholeBacklogToSlicesWithoutAnyAnswer`, `test_restarted_agent_has_its_map_before_any_answer`.
