# Deliveries take the path that is probed

**Problem.** XDP gave each flow's deliveries one of 16,384 source ports, and so any ECMP path to the host. The worker's probes sampled those paths from 16
sockets, one at a time. With one dead path of 16, replies in the simulator were lost for longer than 1.4 s, the last TCP retransmission that resumes a
flow within 3 s. With 1,500 hosts the calculated time was about 20 s. And 16 ports can miss a path altogether.

| Option | Time to repair | Cost |
|---|---|---|
| Change each flow's port every 250 ms | A retransmission takes another path | Every flow is reordered four times a second, always. During the fault all flows lose packets until someone repairs the link. Not built |
| Change it only after a gap | The same for TCP, with no reordering | A steady UDP flow never has a gap. Not built |
| Use 16 ports, and probe all in each round | One probe interval | 16 times the probes: 32,000 a second for a worker. Not built |
| Use one port, the worker's own | One probe interval, and two retries | Chosen |

With one port, a cut of one ECMP path is a cut of the path between that worker and that host, which the relay through another shard already handles.
Only the hosts behind the dead path are relayed, where sampling ended by relaying all. The 16 sockets, the rotation and the echo's port field are gone.

**Cost.** One worker's deliveries to one host share a path, a member of a bond and a receive queue. A host's traffic still spreads over all shards and workers.
One VM's connections to one server were already on one slice. If that ever limits a host, use a few ports and probe each in every round.

**Tests.** `EcmpPathTest` no longer spares the path of the worker's own port, and `TcpRepliesResumeInTimeIfOnePathIsCut` is no longer expected to fail.
