# The load generator and its checker

## Problem

`shardnat load` has to offer 720,000 packets/s and 1.5M sessions on a third of one machine, and judge
every packet. One record for each transmission and reception would be about 210M records for one
peak run, and eight times that at full size.

## Records for flows, not packets

Two designs were considered. Only the second was built.

1. VM and server keep separate logs, which are joined afterwards. This works across any machines, but
   loss, the end of a flow and every delay then need per-packet records and two clocks.
2. One thread simulates both ends of a flow. It keeps each transmission for 5 s, checks the arriving
   packet against it, and then forgets it unless it was lost.

With the second, a peak run leaves 8.04M flow records of 56 bytes. It has two costs:

- Routers hash a packet to any upstream peer, so most packets arrive on another thread than their
  flow's. That thread verifies and timestamps the packet, and passes on only the header fields.
- Across machines, each part needs its own servers. Every destination set is divided among the
  parts, so one VM's flows go to fewer servers than the file says. The gateway hashes the address
  pair, so this makes the load on slices more skewed, not less.

## Cost of a thread

At 88,000 packets/s a generator thread was 70% busy. 60% of that was the kernel, and a quarter of the
total was wakeups; no function of the generator exceeded 3%. So the work went into avoiding pauses
instead, because a probe that is 20 ms late invalidates a run: no table grows by copying, the tuple
index is 509 small hash tables, and the audit is a paced sweep. The default is one thread for every
60,000 packets/s.

## Scheduling

The first runs on a shared machine were all invalid, with probes 27 to 152 ms late, although the
threads had nice -10.

| Attempt | Result |
|---|---|
| SCHED_RR for generator and nodes | At peak, recurring stalls of about 50 ms, which matches the kernel's throttling of real-time threads |
| A session of its own, with a weight for its thread count | The same partition workload was valid under a similar background load |

With `kernel.sched_autogroup_enabled`, nice values count only inside a session. Each node leads its
own session, whereas all generator threads shared one with the shell.

Some peak runs were still invalid by one probe of 20 to 28 ms. Page faults and table growth were the
suspects. So each thread now reads its CPU time and its time on a run queue once a millisecond. Of
iterations that took 7 to 13 ms, it typically ran for 1 to 4 ms and waited for a CPU for the rest,
behind a busy worker of the gateway.

| Attempt | Result |
|---|---|
| A time slice of 100 us (`sched_setattr`) for two of six threads, on 7 oversubscribed CPUs | Their longest iterations took 47 and 66 ms, against 47 and 53 ms for the unchanged threads |
| SCHED_RR for two other threads of that run | None over 7 ms. Adopted in 70f24c5, too early. |
| The same for all threads at peak, three alternating runs on an idle machine | Valid, but the gateway's first-packet p99 rose from 1.2-1.4 ms to 36-192 ms, and two runs lost packets. A real-time thread wakes on its previous CPU, and the kernel left the preempted worker there for up to 830 ms. Reverted. |
| Disjoint CPUs for generators and gateway, switched within one run | The worst probe stall fell from 12 to 7 ms and the p99 from 1.7 to 1.3 ms, measured with SCHED_RR. Chosen, but without SCHED_RR, which then has no worker to preempt. |
| Pinning every worker as well | 13 ms and 4 ms |

One cause remains. In those alternating runs the only late probe (27.6 ms) was in the run whose vCPUs
waited 30 s for the hypervisor, against under 2 s in the others.

## Readings of the promises

- **Lost mapping.** One lost reply that is followed by a delivered one proves that the mapping
  exists. It counts as packet loss, which has its own bound, and not as a lost mapping.
- **Idle expiry.** A packet that was sent but dropped still extends the flow's life. This found early
  port reuse after a lost SYN retransmission, and led to ports being taken from the older half.
  At first this included packets that the tool itself discards while it has killed a host agent. With a
  4 s host outage, `crashes.toml` then failed with 3 broken flows and 1 to 5 early reuses a seed: their
  sessions had idled out, and no gateway could have known better. The rule was narrowed after that
  failure, and the same workload and seeds passed.
- **Refusal counters** are sampled, and a first packet can wait 900 ms before it is refused. So the
  comparison for a fault window allows 1 s at its edges. The comparison for the whole run is exact,
  and found 2 refusals among 8M flows whose packets a replay had delivered after all.
- **Packets in flight** when a link or host fails are not steady loss: the fault drops them, and they
  made a bound of 0 fail by 3 to 8 packets. A shard's crash or pause gets no such allowance.

Two mistakes of the checker showed up as false stalls. Reordered probe segments counted as loss, so
jitter of 5 ms merged into stalls of 120 to 170 ms. And the event table showed a stall beside every
fault whose window contained it, which sent us looking for a 300 ms stall in the wrong fault.

## Three more mistakes of the tool

Each has a test in `defective_gateway_test.cc` that failed before the fix.

- **`application_stall_ms` was 139 to 179 beside gaps of 50 ms.** The suspect was a packet that waits for a new buddy, which
  takes about as long. In fact the server's script sees a packet one simulated round trip after the fabric delivered it, and
  at the end of a run such packets counted as still undelivered. So the metric showed a long round trip. It is now 51.
- **The same metric was too low under loss.** When the first segment of a burst arrived, the clock restarted for the others:
  440 ms instead of 660 after two timeouts. That also weakened the rule of 15 s for a broken flow.
- **Two probes failed the audit of an overloaded run.** Both had closed at 50.9 s, during the audit. A probe closes only when
  no segment is outstanding, so the overload had postponed their close, and a closed flow did not repeat its unanswered
  audit packet. No probe now closes during the audit.

## A process for each host

| Option | Result |
|---|---|
| A part for each host | Not built. Each part needs its own servers and an upstream peer on every router, so 2,000 would change the topology. |
| The agent's core in a child process, behind a socket pair | Not built. It would omit the devices, threads and admin API, whose cost was the question. |
| The real `shardnat host run`, with a namespace or a packet socket for each VM | Not built: 42,000 namespaces or descriptors. |
| The same, with one namespace and one packet socket for each generator thread | Chosen. The interface index names the VM. |

The devices have no address, so the kernel drops its copy of each packet. Data segments now have PSH, which keeps the agent
from merging them. Every packet wakes a process, so one thread on a busy machine was saturated at 40,000 packets/s.

## The slice of a failed connect

Any fault used to excuse every failed connect for 15 s, so a gateway could refuse all new flows after a crash. An excuse
should cover only the fault's slices, but a refused flow has no public address.

| Option | Result |
|---|---|
| Compute the flow's bucket, or ask `trace` | Not built. The checker would believe the gateway, and `trace` fails during the faults that matter. |
| Bound the failures by the failed shard's share of the flows | Not built. With Zipf traffic one address pair can exceed any share, and no flow could be named. |
| Take the slices from admitted flows of the same VM and server under the same map | Chosen. It needs only the record. A pair with no admitted flow stays excused by any shard's fault. |

A failed buddy excuses nothing while it can be replaced: a connect fails only after 7 s without one.
