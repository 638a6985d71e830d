# `status` and the dashboard showed what they did not know as 0 or as healthy

**Found by** model testers of the dashboard and of the operator's tools. Some rows were documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A silent owner's slice had "0 sessions", and its drain a full bar | The default of a missing report | The count is `null`, and totals say "at least" |
| A restarted draining shard had no `drain_blocked` | Only shards that hold slices were listed | A drain is unfinished until it is drained, and counts the sessions of its prefix |
| Without etcd, slices whose replicas were both silent vanished | Only replicas and etcd name a slice | Shards report the number of slices, and the rest is `slice_unavailable` |
| Without etcd, a removed shard was "down" | Every listed shard counted as a member | Shards report the members |
| The dashboard missed a host that was added to `operator.toml` | It read the file once | It compares the file before each sample |
| "(now)" followed the last refusal reason, not the current one | One time for all reasons | It follows those whose counts rose |
| A problem's age started with the dashboard | No node records the start | Such an age is "at least" |
| "Slices protected 16 / 16" in a total outage | It ignored routes and uplinks | "Slices working" includes them |
| `healthy` was true with a dead host or a failed flow log | A list of exceptions | It is false with any critical problem but `slice_closed`, which only an operator or hours end |
| A VM without a device was not listed | The report had only the agent's VMs | `vm_no_device` |
| A router or host that `operator.toml` omits was ignored | Nothing compared the file with the shards' view | `router_unlisted`, `unlisted_host_silent` |
| A replaced shard was "down" until `operator.toml` was edited | The file's address hid the registered one | A silent address is followed by the registered one |
| On the BGP fabric, `healthy` preceded the new routes | Only routers reported pending routes | Shards do too, for `bgp.route_propagation` |
| With TLS, 200 hosts and one CPU, running hosts were "down" | 256 handshakes at once, and each timeout included the wait for the command's own CPU | After a pass that used much CPU, silent nodes are asked again, 32 at a time |

**Cost.** A script that adds `session_count` must expect `null` during a fault. One that waits for `healthy` now also waits for a dead host, as `status --check` always did.
The load tool and the audit keep the narrower meaning, so that a host's fault suspends none of their checks.

**Test.** `test_status_gaps.py` and `OverviewBuilderTest`. The last row has no test in the repository: it was checked with the tester's 200 agents, where `status` was then healthy and took 2.2 to 3.6 s in the last four calls.

A later model tester found that `status --json` omitted `closed_seconds` for a silent owner, because the key came only from the owner's report. It is now `null`
(`ClosedSecondsOfASilentOwnerAreNull`). `events` exited 0 for a node that neither `operator.toml` nor etcd lists. It now exits 1 (`test_events_of_an_unknown_node_fail`).
