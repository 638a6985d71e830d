# An independent audit with kernel sockets

The simulator and `shardnat load` use simulated endpoints and were written beside the gateway, so they can share its
wrong assumptions. [The audit](../docs/testing.md#the-audit) was written from the documentation alone.

## When a flow is live

Tracking each flow's state would copy the gateway's logic. Instead every delivered message proves one fact: the flow had
its public endpoint from the receive time until at least the send time plus the idle timeout. Endpoint changes, double
bindings, quarantines and the cap all become comparisons of such intervals, which need no tolerance on one machine.

To test their sharpness, a real cluster ran with settings slightly different from those that the checker assumed. One
40 s run reported all three differences: a cap of 61 for 60, a quarantine of 7 s for 8 s, and an idle timeout of 20 s for 30 s.

## What it found

| Observation | Outcome |
|---|---|
| A paused owner resumed and sent an ICMP refusal for a datagram that its successor had admitted (P0) | Fixed: refusals wait for a barrier, as RSTs do |
| A slice whose owner changed more often than the idle timeout held 484 sessions for about 60 live flows, and refused tenants that had few live ones | Fixed by [checkpoints](session-checkpoints.md), which carry the idle times |
| With one of three shards evacuated and another failed, every new flow was refused (P6) | At first kept, so that an evacuated shard stayed safe to stop. That gained nothing: stopping it as a buddy only brings the same refusals back. Fixed: it is the buddy of last resort, and `status` says that it is not safe to stop |
| A server's RST after a takeover leaves an idle session to its established timeout: 13 of 60 connections after one of four shards crashed | Fixed by checkpoints too |
| One pause of 300 ms left a cleanly closed connection `half_closed` for 7,440 s. The resumed owner relayed its copy of the SYN, which cleared an acknowledged FIN | Fixed: the owner that created a session also drops copies of its SYN |
| The same on a reused tuple that continues an older session. Copies of a SYN are dropped only in the first 2 s of the *session* | Fixed: a later copy is forwarded, but clears no FIN |
| With uplink devices, the reply to the first flow on an added shard was lost (P3). Apparently `shard add` publishes the map before the routers' kernel routes exist; BGP would widen that gap | Fixed: the command waits for `uplink.route_propagation` |
| After a buddy outage of length T, a slice logged no checkpoint for another 3T, although its status was healthy. A crash in that time left a reset connection `established` | Fixed: one slow commit no longer paces checkpoints |
| A connection that closes while its owner is cut off from all shards stays for its idle timeout if that owner then crashes | Documented. No replica can have seen the close |
| A shard that crashed during its own `shard add` reported lost sessions, although it never had one | Fixed: such a reset is not counted |
| With BIRD, a paused router process would keep attracting its share of replies (found by reading) | Fixed: systemd's watchdog ends it |
| The simulator's checker excused any delayed packet with an expired endpoint, which would hide an early expiry (found by reading) | Fixed: the packet must be older than the idle timeout |

## Keeping up with the gateway

After stubs and checkpoints were added, the audit had these gaps:

| Gap | Change |
|---|---|
| It always used an upstream peer, so no router ever sent a stub for a 64 KB segment | Uplink devices and a border router |
| A payload joined to the wrong headers fails its checksum, and TCP's retransmission hides that | The kernels' checksum counters must stay 0 |
| A shard's crash excused lost packets, although the README promises none | It excuses none |
| Lowering every timeout at the end also removed sessions whose close was missed | Sessions are listed before that. This check found the four leaks above |
| Refusals were compared only during an isolation, with up to four SYNs assumed for each connect | Clients record each retransmitted SYN, and all counters are compared through every fault |

## Where the checker was wrong

| False or missing report | Cause | Correction |
|---|---|---|
| An 8 s stall | One lost datagram, and then the flow's planned silence | A UDP wait ends when the sender stops trying |
| A lost first packet, with a SYN retried after 19 ms | The short quarantine reused a port within the server's TIME_WAIT | Only a SYN timeout counts |
| Refusals outside a fault | The sessions above had put the tenant over its share of ports | The check computes the documented share, and another check looks for leaked ports |
| A 5 s TCP stall | A router crashed during a retransmission that followed a 10 s outage, and the backoff doubled | Backoff is followed for each flow, until that flow recovers |
| A 5.2 s TCP stall after two router crashes 1 s apart | The first lost a SYN-ACK and the second the first data. Two drop rules on loopback, with no gateway, also gave 5.2 s | A retried handshake adds 3 s, but only where loss is permitted |
| Hundreds of refusals too many or too few | `status` shows a silent shard with its pid and with counters of 0 | Such samples are skipped |
| Six ports reused up to 0.7 s early, in three runs that `run_validity` also failed | The starved server read those FINs 1.2 to 1.9 s late. Datagrams through the same slices, which the kernel timestamps, took at most 43 ms | None: the runs are invalid |
| None, although a port was reused while its flow's last FIN was still being retransmitted | A flow ended when its second FIN was sent | It ends when that FIN arrives. A record from before the gateway's fix then failed, and later ones pass |

## The last check of 0.2.0

Ten runs with 140 s of faults each found no violation: seed 429225, which had shown the lost reply, and nine fresh ones.
Seven of them had uplink devices. Together they recorded 280,000 flows and 3.1M messages.

Ten virtual machines at MTU 1,500 ran four shards, two routers with two workers each, three hosts, an upstream peer and three
etcd members. In 130 s, power was cut from a shard together with an etcd member, a second shard, a draining shard and a router.
One shard was also cut off one-way and one paused. The 26,510 flows showed no violation, and the longest stall, at the one-way cut, was 0.91 s.
A host that lost power right after `vm attach` had returned still had the VM when its agent restarted.

## Version 0.3.0

Three episodes test its new claims: a successor's crash right after a brief pause, a rate limit on a router, and the replacement of etcd.
The first 12 runs found these:

| Observation | Outcome |
|---|---|
| A tenant with no live flow was refused at its cap for 40 s (P6). Routers took a stopped upstream peer for 60 s of packet loss, which delayed every expiry. By the code, one lost host did the same | Fixed: only losses that affect most hosts count |
| A starting router lost replies for 30 ms. It had one shard's routes, and dropped the other addresses as unassigned. Apparently a held-down router was using it as a detour | Fixed: it holds them for its first 0.5 s |
| With uplink devices, a rate-limited router stalled TCP for 4.8 s, and UDP replies for 4.1 s | A held-down peer is now a detour for a degraded link. The TCP stall is documented |

### Reaching a rewound table

A table of 512 ports reaches a new buddy in 10 ms, so a plain pause rarely ends in a rewind. Each variant ran for 60 s, with mostly this
episode, against a mutant whose rewound table ignores the log.

| The successor is cut from other buddies, and its link to the old owner has | Rewinds with an unfinished snapshot, at least | Runs that caught the mutant |
|---|---|---|
| A rate limit on all datagrams | 13 of 27 | 0 of 2 |
| A rate limit on datagrams of 1,024 bytes or more | 5 of 73 | 3 of 5 |

The first variant looked better by its count. But its queue delayed heartbeats until the link went down, which also stops admission.

### Changes to the checker after a failed run

| Report | Cause | Change |
|---|---|---|
| Refusals below the cap, up to 9 s after a real outage | Expiry is now delayed by twice an outage's length | The check allows that after an outage of the whole cluster or a router's rate limit, up to one timeout after its end. Two records of the 40 s of refusals still fail |
| Stalls over 3 s behind a rate-limited router | TCP's backoff | TCP may add it to the 3 s. A first change, which also allowed 2 s for detection, was rejected in review |
| A closed connection stayed `half_closed` | Its first FIN reached an owner whose saturated buddy link was going down, and which then crashed | The documented exception for an isolated owner covers that FIN |
| One refusal within the share of ports | A slice reports no ports during a handoff | The check uses the sample before |
| A stall of 3.05 s after etcd's replacement | etcd needed 2 s to start | The outage lasts until etcd answers |

### The check of commit b472ce8

Fifteen fresh seeds had 140 s of faults each: 421,000 flows, 4.7M messages and 142 rewinds. Two had mostly brief pauses, and two mostly
rate-limited routers. One was repeated, because its etcd episode had waited for a removed shard and aborted.

Three runs failed `stalls`, 13 times in all, and no other check. Each was a TCP flow behind a rate-limited router, and the longest UDP stall was 2.85 s.
The two earlier seeds with that fault failed again, with waits of up to 16 s. Replies were lost or late for 2 to 4 s, and in one case again 6 s later.
Once all were for 1.5 s, while the other router was still held down after its own fault.

Ten machines repeated the power loss above, for 2.5 core-hours. Their 32,029 flows showed no violation, and the longest stall was 0.86 s.

### Two more rounds

| Commit | Fresh seeds that failed: default faults | Mostly brief pauses | Mostly rate limits | Earlier failed seeds that failed again |
|---|---|---|---|---|
| c426c64, which withdraws routes sooner | 0 of 10 | 0 of 1 | 2 of 2 | 2 of 5 |
| c7485ff, the final code | 0 of 12 | 0 of 1 | 1 of 2 | 1 of 1 |

All failures were stalls behind a rate-limited router. In seed 7860305, 96% of all replies were lost or late for as long as the limit lasted:
the other router worked, but was impaired by old hold-downs and so was no detour. c7485ff fixes that. The seed went from 231
violations to one TCP stall of 3.10 s, in a second period of loss. In seed 9325016 a flow's last datagram took 3.20 s; its path was not traced.
Seeds 9065484, 6912653 and 3177359 failed on c426c64 with TCP stalls of up to 3.7 s beyond the backoff, and were not repeated.

The final code's 15 fresh runs had 421,000 flows, 4.8M messages and 190 rewinds. Its run with power losses on ten machines had 31,920 flows
and no violation, and took 2.7 core-hours. The longest stall, 1.15 s, followed the loss of a shard together with an etcd member.

## Four failures on a busy machine

The first three ran on afe72c5, and the fourth before 5e8c05e. No check was changed.

| Seed | Report | What the records show | One rerun |
|---|---|---|---|
| 9065484 | A port was reused after 3.72 s instead of 5 s, and TCP stalled. The run was invalid | The starved server. It read the last FIN 2.67 s after the VM had sent it, as it did all TCP messages then (median 2.04 s). Meanwhile 151 datagrams through that slice took at most 23 ms by the kernel's timestamps. The reuse came 6.39 s after the FIN was sent, and `tcp_closed` and the quarantine add up to 6 s | Passed on c38b575 |
| 7860305 | Three sessions stayed `half_closed` | The host crashed between the two FINs, so its next agent never saw the server's. Two sessions also changed their owner between them. Why the third's owner missed the close is unknown; it followed a drain, as in [bug-reused-tuples.md](bug-reused-tuples.md) | Passed on c38b575 |
| 6912653 | Three first packets were lost outside a fault | Not traced: no shard counted a refusal for a fault or overload, and all restarted before their drop counters were saved. Each router declared a next hop down about 900 times in that run, several times around each loss. Two losses came 0.15 and 0.24 s after a fault's window, while the restarted shard became every slice's buddy | Passed on 68051b1, with as many next hops down |
| 4, on the BGP fabric | Two closed connections kept their sessions | Both were open while the agent was stopped and started, which then [lost its table](bug-outdated-connection-table.md). One also changed its owner, and the other's close spanned a drain | Passed on c38b575 |

The table now [survives a host's crash](bug-outdated-connection-table.md) too.

The check, which had [timed out](routed-data-path.md) twice, finished in all eight runs and in the two others on afe72c5. In the five on afe72c5, the report came 12 to 82 s after the last `whois`.
The checker has no timeout of its own, so the earlier ones were probably their caller's.

## In CI

Of 38 runs with 40 or 60 s of faults, on 12 seeds and both fabrics, 37 passed. They had four CPUs of a busy machine. Seed 6912653 passed on both fabrics,
in runs of 60 s, so its three lost first packets remain untraced.

Seed 109 failed on the BGP fabric while two other loaded clusters shared those CPUs, and the audit declared the run invalid. Its server read a FIN 1.81 s late, so a reuse
6.64 s after that FIN looked like one after 4.84 s. A TCP stall of 3.06 s began before any fault, and was not traced.

CI therefore runs the audits alone. It uses seed 7860305, which passed 6 of 6 times on each fabric with CI's arguments.
