# The host agent of the routed data path

A routed host has no link: it sends one datagram for each packet and takes deliveries from any shard. So everything that a link gave it
(a key, replay protection, a verdict on its attachments, the map, failover) needs another source. `host::RoutedAgent` shares the map,
the slice choice and the SYN history with the linked agent, and the server drives either through `host::Agent`.

## Keys

A VM's tunnel key is derived from its attachment, the host's endpoint and the cluster key, so only the command line can make it.

| Option | Verdict |
|---|---|
| The key in the token, in clear | Tokens cross plain HTTP and commands print them |
| The host asks a shard, with its node key | `v1:` tokens would need no refresh, but it is a second authenticated protocol, and a restarted host could not send until a shard answers |
| The key in the token, encrypted with the host's node key | Chosen |

The wrapping key is derived from the node key and every field that the tunnel key depends on, so a changed field fails at the host with
a message instead of silently at the shards. The token also carries the key of the host's probes. The costs: a `v1:` token and a changed
`listen` need `vm refresh` (the state `needs_refresh`), and `vm sign` has to know the endpoint. The command line believes the endpoint
that a host reports, so a compromised host can direct the deliveries of its own VMs to another address.

A refresh keeps the move counter, because a greater one would make shards drop the datagrams that are under way. The host accepts
deliveries under the previous attachment until that key leaves its key file. Only a changed endpoint raises the counter, by one.

## The age of a delivery

- *Stale once the shard has sent later ones* leaves the last datagrams of an idle or restarted shard valid for ever. The low 32 bits of an
  incarnation wrap after 71 minutes, so they cannot order restarts either.
- *Estimating each shard's clock offset* closes that, but after a guest's clock has stopped, all its deliveries would look old.
- Chosen: a datagram was sent before the first one with a later send time arrived. That is a lower bound on its age from one time and
  one send time for each shard process, and it never drops a fresh datagram.

A host that has just started knows no send times, so it accepts a captured sequence once. Its own stall makes every queued datagram
advance the clock, so `StallDetector` discards the queues after one.

## The send clock

Shards drop a datagram that is much older than its attachment's latest. `CLOCK_BOOTTIME` restarts with the machine, so the clock starts
from the calendar, and a file in `state_directory` covers a calendar that was set back. Reserving a range in the file at each start was
rejected: the clock would gain on the calendar, and a lost file would then set it back. The first version saved only the clock's value,
which missed a step back of less than the save interval; the file now has the offset. Without the file, a calendar that is set back
between two runs stops the VMs' established flows for that long, or until they are attached again.

## The loss of a router

`tunnel::NextHopMonitor` probes every 20 ms while packets are unconfirmed, and a router is down after 4 misses. The crash of one of two
routers, with 40 UDP flows of 100 packets/s, in three alternating runs on a loaded machine, outbound only:

| Path | Longest gap | Lost | Duplicated |
|---|---|---|---|
| linked | 304 to 308 ms | 1,025 to 1,042 | 0 |
| routed | 84 to 99 ms | 0 | 9 to 22 |

The monitor also asks for a replay when a live router has lost a part of a round. The host ignores that: a round is 20 ms of traffic, so
under overload the copies would double the load. That is reasoned, not measured. A host whose routers are all silent uses them all.

## Limits for each VM

4,000,000 packets/s is more than the agent's thread can send. 50,000 first packets/s is half of what a shard lets one tenant pass to its
workers. UDP has no SYN, so the limiter remembers the hashes of admitted flows. A direct-mapped table would be cheaper, but two busy
flows in one slot would count every packet as a first one. The keys are `vm_limits.packet_rate` and `vm_limits.first_packet_rate`.

## One stream is slower

One iperf3 stream in the local cluster, in the same three runs (load average over 30 on 32 cores, clang -O1):

| Path | From the VM | To the VM |
|---|---|---|
| linked | 2.16 to 3.44 Gbit/s | 1.90 to 3.32 Gbit/s |
| routed | 0.81 to 0.97 Gbit/s | 0.71 to 0.84 Gbit/s |

`perf` puts 84 to 87% of the agent's time in the kernel. The agent sends trains, but they are segmented before XDP on a veth, and the
router's and the shard's programs then run on the agent's CPU. Deliveries arrive one datagram at a time. The agent's own code and libc
take about 10%, so the remedy is in the path, not in the agent.

The agent has one socket, so its datagrams' source port does not carry the flow's hash: one host uses one receive queue of a router.
