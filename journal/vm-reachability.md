# Replies that reach no VM

## Problem

A UDP server that kept sending refreshed its session for ever after the VM's host had died, or had removed the VM without a [detach record](vm-records.md).
But a flow with only inbound data must live while its VM does, and an agent's restart or a move must end nothing.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Only outbound packets refresh | It ends flows with only inbound data. |
| A router reports failed deliveries | On the routed data path no router sees a delivery. |
| A host reports an unknown VM | A dead host reports nothing. |
| An etcd lease for each host | An outage of etcd would end flows, and a VM from a configuration file has no record. |
| Heartbeats from each host to each shard | That is the mesh of hosts and shards that the tunnel avoids. |
| Ping the VM | Its firewall may drop that. |
| **The owner queries the host, for each session** | |

## Rules

The query is an ICMP error about the flow, with an unassigned code, and so is the host's answer. That needed no new message on either data path. A delivery follows
the VM's moves, the kernel passes an ICMP error to the worker, and it refreshes nothing. The answer first took the ordinary lookup, and random seeds then ended
live flows whose home slice was down while replies still arrived. It now goes straight to the slice that the query names, through each of the host's routers
(on the routed data path, through one). If nothing from a host reaches the slice for a whole idle timeout, the host counts as dead even though replies reach it.

The session's timer fires four times in each idle timeout T. A query is due if the session has a packet more than T/8 after the last contact, which is any
outbound packet that the worker has seen. The fast path records no direction, so its busy sessions are queried too: 190,000 UDP sessions would need about
2,500 queries a second (computed). They are paced like keepalives.

Unanswered queries repeat every T/16. From the 16th on, replies are dropped, so they refresh nothing and the session expires like any idle one.
The first version ended the session at once. Two of 10,000 seeds then freed the port of a live flow: the host's packets were lost one way while replies
still reached the VM. Queries are counted, not timed, so an owner without a lease or a buddy concludes nothing. Checkpoints carry the count,
or frequent changes of owner would keep the session. A snapshot does not carry it, so a new buddy learns it from the next query's checkpoint.

With T = 16 s, `DeadSessionTest` finds the sessions present 32 s after the host's death, and gone after 42 s.
