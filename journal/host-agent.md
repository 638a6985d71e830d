# The host agent

A host has no link: it sends one datagram for each packet and takes deliveries from any shard. So everything that a link gave it
(a key, replay protection, a verdict on its attachments, the map, failover) needs another source.

## Keys

A VM's tunnel key is derived from its attachment, the host's endpoint and the cluster key, so only the command line can make it.

| Option | Verdict |
|---|---|
| The key in the token, in clear | Tokens cross plain HTTP and commands print them |
| The host asks a shard, with its node key | `v1:` tokens would need no refresh, but it is a second authenticated protocol, and a restarted host could not send until a shard answers |
| The key in the token, encrypted with the host's node key | Chosen |

The wrapping key is derived from the node key and every field that the tunnel key depends on, so a changed field fails at the host with
a message instead of silently at the shards. The token also carries the key of the host's probes. The costs: a `v1:` token and a changed
`listen` need `vm refresh` (the state `needs_refresh`), and `vm sign` has to know the endpoint. The command line
[checks the address](bug-hosts-trusted-by-the-command-line.md) that a host reports.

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
which missed a step back of less than the save interval; the file now has the offset. Without the file, the
[shards correct the clock](bug-send-clock-set-back.md).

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

## A flood from one VM

Each device gets a bounded read in each iteration, so a flood overflows only its own VM's queue. But all replies share one socket. With
64 datagrams for the socket and 64 for each device, the replies to a flood could outrun the reader. The socket now has a bound in bytes, which
allows 2,048 small datagrams. That is reasoned; no run showed such a loss.

One VM offered 460,000 to 500,000 packets/s for 4 s. Another tenant on its host had 20 flows that sent every 5 ms, and opened 30 more. One run
each, at a load average of 54 on 32 cores:

| Flood | The other tenant's longest gap | Lost |
|---|---|---|
| One UDP flow | 9 ms | 0 |
| SYNs to closed ports | 21 ms | 0 |
| A new UDP flow for each packet | 28 ms | 0 |

## Restarts

When a process ends, its socket's queue is freed and its TUN devices drop what the VMs send. Another process has to hold the descriptors.

| Holder | Verdict |
|---|---|
| systemd's descriptor store | One library call, but the local cluster and other service managers would need a second mechanism |
| The old agent, until the new one has started | `systemctl restart` never runs both, and it does not cover a crash |
| A child process (`io::DescriptorStore`) | Chosen |

The descriptors are unread messages of a socket pair. So the agent replaces them by itself, and a detached VM's device is free when the call
returns, which a move between two agents on one machine needs. The child only passes one end of the pair on.

A device's packets have no arrival time. The first version kept them for `max_packet_age` after the agent's death, which let the packets of
an earlier pause through. The agent now restarts a timer while it runs.

With 10,000 packets/s in either direction, 18 restarts of 121 to 457 ms lost no packet. At 50,000 packets/s the device's 4,096 entries
overflowed. One earlier restart took 2.9 s and lost its packets. The suspect is the `fsync` of the send clock's file, which a restart now skips.

## Source ports

A UDP socket has one source port, and a raw socket has no GSO. So the agent sends from 16 sockets, by the flow's hash. Probes use the
listening socket, because their echoes return to it. Flows then rarely share a train. In five alternating runs on a busy machine, wrk had
2,812 to 3,946 connections/s with 16 ports, and 2,856 to 3,533 with one.
