# The outside check of 0.7.0

A model that wrote none of the code listed the promises, recorded what kernel sockets sent and received while the nodes of local clusters failed, and checked the records.
It found one wrong answer, which is fixed. The last whole pass, with the default lease and buddies, had no reset, changed endpoint, double binding or misdelivery in 384,550 flows and 121 faults,
and no stall over 0.9 s in a single fault. Six of its 60 runs reported lost packets or refusals, which are below.

## Promises and their checks

| Promise | Check |
|---|---|
| P0: no reset, changed endpoint or misdelivery | Every message names its flow. Captures compare each RST and ICMP error with those that endpoints sent. All open flows are probed at the end, server first |
| P1: two copies before translation, and 3 s | Each SYN has one public endpoint, and no message is 3 s late in a single fault |
| The next failure may follow `healthy` | Three of five shards fail in turn, each a partner of the last, and none returns. So do whole failure domains |
| P2: one flow for each endpoint, and the quarantine | The flows' intervals on each endpoint, with 120 ports for each address and partitions that outlast several timeouts |
| P3: drains and adds lose nothing | No UDP loss outside a fault, and no new flow on a draining shard, with stale maps |
| P4: an isolated shard refuses and counts | Delivered and counted packets add up to those sent |
| P5: the cap is exact, and nothing is evicted | The peak of live flows during faults, and exact counts afterwards. One tenant fills the ports, and the tables |
| P6: new flows succeed | No refusal or retransmitted first packet outside a fault, also while another tenant overloads the workers |
| A restart of all shards loses nothing | Connections, caps, rules, addresses, timeouts, deletions and usage after two restarts without etcd |
| Flows outlive etcd and a shard for 15 minutes | Active and idle flows, after 905 s |
| Dedicated addresses | A flow has such an address if and only if it is that tenant's |
| Rules apply to new flows, and only to those | No denied datagram arrives. Live flows continue, also after a move, the loss of the host's table or a partition |
| Usage | At most what was sent, with exact sizes. At least 95% of what arrived, or 70% in runs with crashes |
| `session delete` | No reply arrives after a deletion without an `unconfirmed_count`. In a partition that count covers what is still forwarded |
| `session whois` | The tenant and port of 30 to 100 sampled flows in a run |
| A former replica serves only the flows that it had | Tuples are reused after an allocation, a drain or a forced removal, and then routed to it |

## Method

One pass has 60 runs on separate clusters, about 11 at a time:

- 20 under mixed traffic of about 2,000 standing flows and 200 new ones a second. The faults are single, overlapping, changes of placement, cascades, failure domains, the restart of all shards,
  etcd with a shard, slow and lossy links, and overload with a crash, on both fabrics. Lost host tables and two workers ran on the router fabric only.
- 6 long partitions or losses with few ports, 28 directed scenarios with exact counts, 4 older directed scripts, and `scripts/audit` on both fabrics.

The scripts build on a recorder from outside this repository, and are not in it. `scripts/audit` is the maintained equivalent.

The settings were the defaults, except for shorter idle timeouts, quarantines and hold-downs, and smaller tables. Before 6bf75477 the runs set the lease of 20 minutes, and spread buddies, themselves.

## Findings

| Finding | State |
|---|---|
| **After one crash, servers revived 45 sessions whose flows had idled out, and a tenant had 145 with a cap of 100.** It needed the long lease | [Fixed](flow-tags.md#replies-to-a-dormant-session) by 33f32fef, before a release had that default. Checked again on both fabrics, with TCP too |
| The [four wrong answers](long-lease.md#the-default) of the long lease | Gone in every run |
| With 4,096 sessions for each worker, one tenant took 97% of the room and a second nearly all the rest. A third was refused at 25 sessions, without any failure | The shares work as designed, but the README's issue names only failures. It needs under three sessions for each port |
| After a false alarm while it filled such tables, a tenant kept more than its share, and the next got 47 of 80 flows | The README's issue |
| Connections that closed in the 10 s before their host lost its table kept their sessions | The README's issue of a host's reboot |
| On the BGP fabric, a paused or killed shard lost one or two outbound datagrams of an established flow, in all four valid runs of placement changes | They were sent within about 0.2 s of the fault, as in the manual's issue of a paused process. It costs only time. Why those packets needed the worker is not traced |
| On the BGP fabric, one reply was lost 0.56 s after a planned change of its slice's buddy, in a run of 348,000 messages | **Not explained.** No node logged an event then, and no shard counted an unusual drop. Planned changes should lose nothing |
| `scripts/audit` reported a lost first packet outside a fault, seven times in three of four valid runs | Each SYN reused an endpoint that its server had seen under 60 s before, and was sent three times. That fits TIME-WAIT, which the audit's quarantine of 8 s allows and the default does not. Linux's quick retry failed too, for a reason that I did not trace |
| Four mutations survived their tests | See the [review](strictness-since-0.6.0.md#from-d8101850-to-df8dfbed) |
| Outside any injected fault, one run lost 180 datagrams in 0.6 s, and an overload's failback delayed or lost 57 first packets | In both, shards had been silent for 240 to 380 ms, and others took over. The pass had 10 CPUs, which the real-time recorders shared. I infer that the machine caused it, and did not repeat them alone |
| Two runs of full tables each failed three connects within their timeout of 0.5 s | Not traced. Their links timed out repeatedly on the busy CPUs. One counted no refusal |

## Runs

| Commit | Runs | Passed | The others |
|---|---|---|---|
| 60e06067 | 24 | 15 | The recorder stalled for 3 to 9 s in seven, which voids them: idle flows expired meanwhile. One lost datagram, and the full tables |
| 60e06067 | 10 | 4 | Two stalls of the recorder, the host's table, and the full tables three times |
| 65d9ea36 | 61 | 47 | Twelve in which the recorder stalled for 1 to 5 s, one that did not start, and **the cap** |
| 5f53180b | 57 | 50 | **The cap**, the false alarm, two single datagrams, both audits, and an overload with delayed first packets just before its flood, probably from the CPU limit |
| 6bf75477 | 9 | 9 | They include the outage of 905 s on both fabrics |
| df8dfbed | 60 | 54 | The two silent shards, two datagrams, one audit, and two runs of full tables |
| 1f804db3 | 6 | 5 | One datagram. Only the single, overlapping and placement faults ran, on both fabrics. `scripts/demo` succeeded too |

From 5f53180b the recorder had real-time priority, and stalled for 0.8 s at most. The overloaded shards could then share a CPU with it, and no longer do.
The test of full tables first asked for 200 flows of the second tenant, more than the first one leaves, and now for 80.
The two audits of 5f53180b also reported a loss of 0.5 s and withheld ports. Each followed a stall of the machine that the nodes took for a failure, the first while the other router was paused.

`measure_churn.py` ran once, on 6bf75477 with the default lease. After 1,047,958 connections, of which 9 timed out behind the firewall, the last dead session ended within 242 s.
The tenants' counts equaled the 3,218 sessions, and all 3,200 live connections delivered. Up to 1f804db3, `src` has since changed only in `whois`, the tables' default size and two functions without a caller.

## Not checked

- The directed scenarios on 1f804db3, and so its change to `whois`.
- Any load near the peak, more than six shards, separate machines, or stalls in milliseconds. The machine was busy throughout.
- The rate of admissions under overload. Only the other tenants' flows were checked.
- The end of a lease of 20 minutes, idle timeouts at their default length, and flows beyond `vm_limits.flow_count`.
- Delayed links, because the kernel has no netem. Slow links were rate limits and random loss, in which stalls were excused.
- The loss of both replicas and of etcd's data, except in `scripts/audit` with its lease of 2 s.
- Upgrades, the API, the usage cursor, `session history`, IPFIX, taps and the dashboard.
