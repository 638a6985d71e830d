# The simulator and the model

## The problem

The promises must hold under any partition and any pause, and the dangerous windows are microseconds wide. A run on real
processes tries one interleaving in tens of seconds, and cannot repeat it.

## Decisions

**Real cores, real datagrams.** A profile of the seeds is flat: the scheduler takes 6% and authentication 4%. Replacing the
links with a cheaper imitation would have gained little, and three of the defects below are in links and routers.

**Scaled timers.** With the defaults, a port is reused no sooner than 315 s after a UDP flow's last packet, and nearly all
the CPU would go to heartbeats. With timeouts near 1 s, a seed covers 7 simulated seconds in about 0.05 CPU-seconds. 15% of
the seeds keep the default failure detection, in case scaling hides an interaction.

**Two kinds of seeds.** With overlapping faults almost any loss is excusable, so those seeds can check only safety and the
final recovery. Seeds with single faults require every packet, and they found two of the defects below.

**The checker uses lower bounds.** A session must live until the *send* time of its last delivered packet plus the timeout
on the fastest clock. Then no check needs a tolerance for transit time.

**It also reads the tables.** Every lost session below was reported by the replica invariant, before any endpoint noticed.

**Each seed uses a few kinds of fault**, and 40% of the overlapping faults wait for the next write to etcd.

## What the seeds found

The four basic scenarios passed on the first run of the integrated cores. The seeds then found:

| Frequency | Defect | Fix |
|---|---|---|
| 1 in 8 | An idle link stayed degraded for 512 heartbeats, which blocked failback and drains | Loss samples also end by time |
| 1 in 200 | An evacuating shard and a peer with a stale watch handed a slice back and forth 1,300 times in a second. It first showed as a session that did not expire, so there is now a check for flapping | No failback on a stale watch |
| 1 in 2,000 | A deposed owner delivered a SYN-ACK that the new owner never heard of, and the connection died at the opening timeout | An uncommitted SYN-ACK needs a later proof of ownership |
| 1 in 2,500 | A duplicated handshake erased the sequence numbers, so a valid RST was ignored | The tracker recognizes its SYN |
| 1 in 7,000 | A handoff right after a takeover forgot that the first owner still had a lease, and expired a flow early | Every new owner adds the lease to the idle timers |
| 1 in 7,000 | A new owner that died before its first announcement stalled its slice for 500 ms | Routers use the ordinary timeout |
| 1 in 8,000 | A SYN reused the tuple of a session that only the *other* replica had seen close. That replica later expired it | Such a SYN waits for a barrier |
| 1 in 30,000 | A failover replayed the previous connection's RST or FIN, and the new owner closed the current one | Reused tuples are marked, and a new owner ignores their closes for one lease |
| 1 in 70,000 | A datagram overtook another, was acked, and the shard crashed: the first was never replayed | No ack past a gap younger than one heartbeat interval |
| 1 in 75,000 | A FIN of the previous connection stayed counted, because the next SYN-ACK went through a deposed owner | A new SYN clears the FINs |
| 1 in 10,000 | A new owner took a repeated FIN for the ack of an inherited one | It compares the sequence numbers |
| 1 in 50,000 | A deposed owner delivered the SYN-ACK of a reused tuple, since its own state did not change | Every SYN-ACK is logged |
| 1 in 40,000 | The replayed RST came from a connection on the bucket's previous home, so the tuple was not marked | The holder marks the lookup |

None is in the rules that the bounded models cover. The wrong answers are all where TCP state or idle timers, which are
replicated asynchronously or not at all, meet a second ownership change. Most of the later rows have one cause: sequence
numbers are not replicated. Logging them with each Update would replace several of these rules, and is the next thing to try.

## Wrong guesses

- The first fix for replayed closes reopened the session when the SYN was replayed too. Three thousand seeds later a RST
  was replayed alone. The mutation check also showed that the fix's test passed without it.
- The overtaken datagram was first excused in the checker as network loss. A review called that a loosened test. The
  product was fixed, and the excuse is gone.
- The checker ended a flow when its second FIN was *sent*, as the gateway did, so no seed noticed that a session expired while
  a lost FIN was still being retransmitted. `shardnat load` found that on real machines. The checker now waits for the
  FIN's delivery, and the gateway for its acknowledgment.
- The last failing seed was the simulator's fault: its server acknowledged a FIN that it had not received.
- A paused worker first processed *new* input with its *old* clock reading, and sessions expired early. The real event loop
  reads the clock after the input, so the simulator now does.
- Two checks asked for more than the promises. A late reply revived an expired flow, although a returning owner may deliver
  such a reply from a session that its buddy has deleted. And a connection that reuses the tuple of a session whose close could
  not be verified counted as a new flow on a draining shard. Both were corrected.
- The first of these corrections went too far, as a later review found. It compared the reply's *delivery* time with the expiry, so a
  reply that was sent in time and delayed by a failover no longer counted as traffic. It now compares the send time.

## Seeds do not replace scenarios

`scripts/check-mutations --seeds 400` gave these counts of failing seeds:

| Seeds of 400 | Removed rule |
|---|---|
| 175 to 400 | Double binding, asynchronous replication, no quarantine |
| 12 to 59 | Old buddy's ack, forced write, keeping the table, restarting a lookup, guard on a release |
| 1 to 6 | Lease, reset on silence, stop acking, learner's catch-up, learner's ack, unacked Create, pending hit, version floor |
| 0 | The three lookup barriers, logged version, unacked Delete, lease from the old buddy, map pull, route in the frame, reuse barrier |

A fault that isolates one shard together with one router raised "lease" and "stop acking" from 0 of 300 to 3 and 4 of
400. So each rule has a scripted test, and the seeds are for defects that nobody has thought of.

## etcd losing data during other faults

At first seeds restored etcd only as a single fault. In an experiment every seed restored it repeatedly among overlapping faults,
with no operator change after a restore. The protocol changes are in [ownership.md](ownership.md).

| Protocol | Checks | Failing seeds of 1,500 |
|---|---|---|
| Only a slice's replicas repair its record | All | 23, and 19 in a later run |
| Every shard repairs it, and routers report its version | All | 16 |
| The same | Only what endpoints see, and liveness | 4 |

Most of the 16 are a write that etcd forgot before its own writer heard of it. Nobody acted on it, but the replica check takes it
for the current record. Two of the 4 reset a flow, after repeated restores and several crashes, and two never became healthy. To the
surviving nodes, a write that all of them have forgotten or never seen looks like no write, so only refusing every takeover from a
silent owner would close that gap.

The default seeds now restore etcd among overlapping faults and operator changes, with every check, under the assumption in
`docs/guarantees.md`: one shard has seen etcd's last state and reaches it first. Without "first", 1 of 1,500 failed: a replaced buddy,
partitioned from every router that knew better, retried its swap in the 0.6 ms before the repair.

The experiment was repeated later, with no witness required and every check. 7 of 1,500 seeds failed. In 6, the replica check
looked at a shard that only a forgotten write had named. In the seventh, every shard that knew the newest record had crashed,
and the slices were reset only after the routers had forgotten its version, 15 s later; the check allows 10 s. With
operator changes 5 ms after a restore, 25 failed. `docs/guarantees.md` excludes these cases, so nothing was changed.

## A second campaign

Four batches of 20,000 seeds, on successive versions, gave three failures:

| Defect | Fix |
|---|---|
| A deposed owner translated a reused tuple with its previous endpoint | [The session outlives that owner's lease](handshake-and-takeover.md) |
| A replayed SYN deleted a closed session while its RST still waited behind the replayed SYN-ACK, and the RST was lost | The same rule prevents the deletion |
| The checker took a packet that a router had held for longer than the scaled idle timeout for a change of endpoint | It accepts an expired endpoint in a packet that old |

The first correction of the checker accepted any packet sent before the expiry. A review showed that this would hide an early expiry.

Since the refusal counters are also checked under overlapping faults, 8 of 100,000 seeds fail that check and no other. They are
not excused in the checker, and `docs/guarantees.md` states the limit.

One of the 40 mutations was no longer caught. It resolved a proposal by inventing a newer record, which reached the buddy.
The buddy wrote it to etcd as a repair, and so supplied the very write that the mutation had removed. The invented record now stays local.

## An overtaken SYN

Seed 54356934 reported a lost packet of a live flow. A VM repeated its SYN 65 µs before the SYN-ACK arrived, and its next
segments overtook that SYN. The shard dropped it as `replayed_syn`, as documented. Forwarding it untracked would be unsafe: if it
began a new connection, that would run on a closed session and expire. So the check was wrong. It now accepts the loss of a
SYN that was sent after the server had an earlier one, if the handshake completed, and only as often as shards counted that reason.

## Failures before 0.7.0

Each was traced with the binary that had found it. Keep that binary: the trace takes a second, and another build may not repeat the seed.

| Seeds | Cause | Result |
|---|---|---|
| 7000900085 | A reused tuple revived its ended session without the cap, if its tenant had got a dedicated address during a long lease | Flow tags removed that path. `RevivedSessionTest` |
| 7000900950, 7000800472, 7001000057 | [A restart forgot a rule](tables-outlive-the-process.md#records-that-only-a-peer-supplied) that a peer had supplied | Fixed |
| 4000800342 | [A stopped former replica](routes-last-for-the-lease.md) dropped a newer session's reply | Fixed |
| 6000800075, 6000800132 | A former replica reset the slice, and waited for its own lease | The case that 913dc18e had fixed |
| 6000800442 | A packet in the tick of the Create was forgotten at a handoff | The case that 4a2ecf17 had fixed |
| 5000800314 | The network lost a notice, whose repetition came 2 s later. A restart that was scheduled before the healing then retained the ended session for 2 s | The check's 4 s now run from the last restart |
| 1016294 | A deposed owner counted a datagram that waited for its Create, and the successor, which had that Create, delivered the copy | The [known issue](copies-start-nothing.md#still-refused-and-delivered). Not counting packets of an old pending session would cover only this variant, and hide real refusals |

The binary of seeds 4000002732 and 4000000619 was gone. The first has the message of 5000800314.

## The model's size

| Model with 4 shards | States | Time |
|---|---|---|
| Crashes, lost acks and lease renewals as separate actions | Not finished | Over 100 s |
| A crash only as part of a reset; a lost ack as a commit that never happens | Over 4.3 million | Not finished in 25 s |
| The lease renewed whenever possible, which is the worst case; at most one reset | 7.0 million | About 45 s |

With 3 shards the last step went from 2.0 million states to 289,000, which is what CI checks.

## 256 shards and 20,000 hosts

`shardnat-sim-scale` found one term that grew as hosts times shards: each map delta repeated the whole list of slices. A drain
at 256 shards and 20,000 hosts sent 306 MB to the hosts, and sends 18.3 MB now.
