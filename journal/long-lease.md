# The long lease

## Problem

With etcd down and one replica lost, the survivor cannot tell whether it has been replaced. Its lease ended after 9 s, and its flows stalled. So the loss of a zone
with etcd's majority stopped every slice that had a replica there. The lease had to be shorter than the port quarantine, and a quarantine of 20 minutes would take 480M ports at peak.

A former replica holds only the sessions that existed at its replacement. So only those keep their ports, and only until it gives the lease back.

## Who may hold a lease

| Option | Why not |
|---|---|
| Every shard, after a takeover | One dead shard would cost every later takeover of every slice 20 minutes |
| The owner's memory, passed on in a handoff, as before | A takeover forgets it, and must then wait for a whole lease even if the deposed owner is back at once |
| A list in the slice's log | It has exact times and needs no etcd. But a reset or a forced removal loses it, and those need it most |
| **A list in the slice record** | |

A buddy's replacement adds it to the list, a reset adds both replicas, and a new slice inherits the list of a removed one with its addresses.
A deposed owner needs no entry while it is the buddy, because each commit needs its ack, and its snapshot ends its old lease.

The record has no clock, so each replica measures an entry from when it first saw it. A handoff passes on the earlier end.
The record also states the lease in force. A holder uses the shorter of that and its setting, and an owner waits for the recorded one, so shards may differ.

## A return

| Case | Proof |
|---|---|
| The replica still runs | It answers the owner's query once it knows of its replacement and has no lease |
| It has restarted or rebooted | Its shard's registration has the same machine id and endpoint, **and the new process's link has come up** |
| The same, but etcd has lost the earlier registration | The owner remembers the machine id and endpoint of each replica that it has seen in the record |
| It runs elsewhere now | None. The lease expires |

The design asked for a boot id. That is unnecessary: a worker starts only after its program has replaced the old one and it has zeroed the old program's pinned leases, so the link proves both cases.
A registration alone proves nothing, because the old program runs on while the new process waits.

My first version removed each returned entry with a write 250 ms later. A shard that paused every 6 s then caused 14 writes instead of 9, and each write stalls commits for a round trip.
Now the next ordinary write removes it. A write of its own follows only for a shard that is leaving, or after `failover.max_hold_down`.

## Sessions

| Session | Cap | Port |
|---|---|---|
| Its flow closes | Free at once | Kept until the return, and one lease after the close at most |
| It idles | Free at the same time as with a lease of 10 s | **Dormant** until one idle timeout after the return or the lease's end |
| Another VM takes its tuple | Free at once | Withheld for the lease. The flow index cannot hold both sessions |

Dormancy is a fourth `IdleState`, so a packet of its flow renews the session as it would an overdue one, without admission. The slice then raises its own quota, and the ledger grants less to others.
A packet with another number or [tag](flow-tags.md) is a new flow and is admitted as usual.

Before packets had tags, the owner could not tell a one-way UDP stream from a new flow. Letting every such packet revive the session bypassed the policy and a tenant's new addresses.
Applying the addresses' rules changed the endpoint of 52 of 52 one-way flows at the end of a partition. Giving a reused tuple another endpoint let a deposed owner reset 29 of 60 connections.

A held session's timer fires every 10 s. Firing all timers at a return would be exact, but would log a checkpoint of every active session at each planned change.

## What the model and the seeds found

| Found by | Bug |
|---|---|
| `ownership.pml` | An owner logs a session's end, is deposed by a buddy that lacks it, and takes over again. "One lease after the end" is then too early. The wait restarts at such a takeover |
| Seed 4000000834 | The cancellation of an announced expiry waited for a checkpoint, up to 1 s. If the owner and etcd were lost meanwhile, the buddy dropped the flow for good |
| Seed 3000000062 | Each restart of the owner delayed an ended session's Delete, even with no former replica |
| Seed 4000001087 | A former replica that had reset the slice waited for its own lease |
| A review | The lease's end had a second job: routers then preferred another path, and a buddy with traffic took over. Routes now say whether the replica was confirmed in the last 10 s |
| The same | The flow log derived a buddy's confirmation time from its lease's end. After a handoff that was 56 s in the future, so `whois` could have called a bound port unbound. Grants now carry the time |

The model lost its sets of older leases: a wait ends every lease, and those that can be renewed return at once. With all features it had over 12 million states, so each run adds one or two.
`GRANT_ENDS_WITH_LEASE` has no violation any more, because a replacement stops the grants first. The code keeps it for an etcd that loses writes.

## The default

A buddy translates for 90% of the lease, so 15 minutes need 17. 20 minutes leave a margin, and an hour needs `70m`. The ports that a loss retains do not depend on the length, only the time for which it retains them.

**A first default of 20 minutes, from 9e34485a, was withdrawn.** An outside check on real processes found no double binding, misdelivery or wrong `whois` in 17 long faults with 73,000 reused ports.
But these wrong answers remained, and the first needs only one ordinary failure:

| Steps, with a lease of 20 minutes | Result |
|---|---|
| Open UDP flows and let them idle out. Lose their owner's machine. Run `address allocate --wait`. Open flows on the same tuples | 50 of 100 got shared addresses |
| Cut a shard off with one router, while one-way UDP flows go on through both. Add a `deny` rule for them, and heal the cut | 43 of 43 were cut, although rules apply only to new flows |
| Cut a shard off with one router, and `shard remove --force` it. Reuse its tuples, and crash the other router | 12 of 12 were reset, and none with 10 s |
| In the same cut, `session delete` | It reported 46 deleted, which the former replica still forwarded 27 s later |

All came from one gap: a host uses a former replica without knowing it. [Flow tags](flow-tags.md) close it, and the default is 20 minutes again.

## Limits

- While a slice has no buddy, nothing commits. So during the outage itself, its closed connections still count against their caps.
  The survivor could tell the ledger of each close, but it cannot know that the other replica is dead. That one may reach etcd, have a new buddy and reuse the same quota, so the tenant would exceed its cap.
  A safe version makes every owner ask the ledger before it reuses any quota, which costs each capped flow a round trip to help a double fault.
- A session whose expiry is announced, or that is overdue or dormant, needs its owner. A buddy alone drops its packets.
- A replica that gets a snapshot, and an owner that restarts, no longer know which sessions are older than a listed replacement. They retain all that exist then. A restart also restarts the wait.
- Any later return or change of owner within the lease restarts a dormant session's idle timeout.
- If etcd fails between a proposal and its answer while the buddy works, all of the slice's sessions are retained until etcd answers or the lease ends. Its new flows are referred once the ports run out.
- If etcd has lost a shard's previous registration, its restart counts as a return only once [a shard that has seen it](bug-lease-of-a-lost-registration.md) runs.
- If etcd loses its data and no shard writes the record back, the list is lost too, and `slice reopen` relies on the operator.
