# Two load tests failed beside other tests

**Found by** a run of `scripts/test` on an idle machine. Both passed three times alone.

| Test | Failure |
|---|---|
| `test_dead_host_agents_lose_no_packet` | 26 leftover sessions, after four takeovers although the workload fails no shard. Its generator had waited 67 ms for a CPU |
| `test_parts_with_host_processes_leave_a_lost_router_and_shard` | 2 lost mappings, in a stall of 355 ms, 9 s after the last fault |

## The leftover sessions

Runs of the first test's command on 0.7.0, on five CPUs of a busy machine:

| Added to the workload | Runs | With a takeover | With leftover sessions |
|---|---|---|---|
| Nothing, or a pause of the generator, the routers or all shards together for 70 to 400 ms | 4 | 0 | 0 |
| A pause of all processes for 400 ms | 3 | 1 | 1, the same run |
| A pause of one shard for 150 to 1,500 ms | 6 | 6 | 6, with 15 to 48 |
| Another process creates a BPF array of 128 MiB every 0.3 s | 3 | 2 | 2, the same runs |
| The same with 16 MiB | 3 | 2 | 2, the same runs |

So a run fails exactly if it has a takeover. In the three runs whose sessions were listed, the leftovers were DNS sessions that had been idle for up to 14 s, with a timeout of 5 s.
Two more were `ended`. The manual allows two timeouts and 10 s after the loss of a replica. The checker allows more than one timeout only after a fault of the workload.

One report had 240 leftovers where the list showed 45. Slices were handed over during its last samples, which can count a slice on both shards.

**The cause is the schedule.** The kernel [zeroes a BPF array without preemption](bug-table-creation-blocks-a-cpu.md). The tests' small tables were meant to avoid that, but cover only shards and routers.
Every host of a test's cluster creates an array of 128 MiB, which took up to 0.7 s here, and 60 ms of silence cause a takeover. Ten other tests start and stop clusters meanwhile.
The last row shows that smaller arrays are no remedy on a busy machine, where other work stalls a shard too.

## The lost mappings

Pauses of 330 to 355 ms, of each kind of process in turn, gave none in 22 runs. My guess that BFD had withdrawn the last router found no support: pausing BIRD changed nothing.
With arrays of 128 or 384 MiB being created on the same CPUs, 1 of 13 runs had a lost mapping, and all but one were invalid.

That run had 28 takeovers, and its only router was repeatedly cut from the shards. One reply was lost 0.9 s before the run's end, and its flow got no later one.
The checker cannot tell that from a lost mapping, and excuses it only after a fault of the workload. The report of the first failure was not kept, so the same cause is probable for it, not shown.

## Fix

The seven tests whose bounds assume that only the workload's faults occur now run one at a time, before the parallel ones. No bound, workload or seed has changed.
Two parallel tests that started nodes with the default table sizes for no reason now use the small ones.

| Rejected | Why |
|---|---|
| Let the checker treat every takeover as a fault | A gateway that takes slices over for no reason would then pass these bounds |
| Waive the bounds in an invalid run | The same, and a paused shard leaves the run valid |
| A smaller `flow_capacity` in every test | It would override the tests that change this key in a file, and hide the default |

**Cost.** The seven took 195 s. A stall of the whole machine can still fail these tests.

`test_flows_resume_during_a_one_way_cut` later failed once among the parallel tests, on its check that no slice has moved. Two shards had been silent together for about 170 ms, and lost six slices, before the test's cut had any effect.
That fits the same cause, which I did not confirm. It now runs alone too, unchanged, as does `test_gateway_that_reflects_probes_gets_few_pings`, which has the same check.

## Smaller tables for hosts

The parallel tests still failed in about every second run, a different one each time. So a real-time thread on each of five CPUs recorded its delays while clusters started and stopped, and `perf` sampled the kernel meanwhile.

| What did not yield | Longest delay |
|---|---|
| A host's flow table, of 128 MiB | 347 ms |
| A host's copies, 34 MiB | 104 ms |
| The arrays of shards and routers, up to 13 MiB | 43 ms |
| The verifier's own allocations | 14 ms |
| A linker's reads of files, beside the tests | 25 ms |

I had also suspected the freeing of arrays and the removal of namespaces, but saw neither among the delays above 8 ms. The rejection of a smaller `flow_capacity` above was wrong: no test changes that key in a file.
The fixture now gives a host as many flows as a shard has sessions, and 8 MiB of copies. An idle cluster shared five CPUs with 12 starts of another:

| The other cluster's hosts | Longest delay | The idle cluster's events |
|---|---|---|
| As before | 363 ms | 9 takeovers, 16 replaced buddies, 16 links down |
| With the small tables | 36 ms | None |

`test_fixture_creates_no_array_that_can_cause_a_takeover` bounds the sizes. I rejected a set of CPUs for each pytest worker: three CPUs would let a test's own clients starve its nodes.
`cluster up` keeps its sizes, because a smaller table would limit a user's VM to fewer flows.

The parallel tests then ran once, two at a time on five CPUs of a machine with a load of 70 to 200. A real-time thread also blocked one of those CPUs for 35 ms about twice a second.
Of 616 tests one failed, and no expected failure passed. The delays above 100 ms revealed three more tests with default tables, which now have small ones.

| Failure, also in repetitions of the load tests | Trace |
|---|---|
| `test_upgrade_to_another_protocol_version...` had a gap of 5.2 s | Its restarted nodes took 2 to 3.5 s to start, and etcd then 1 s to answer. Three more runs had gaps of 0.6 s |
| `test_parts_keep_the_promises...` stranded 13 packets, against a bound of 10 | etcd took up to 550 ms for a takeover |
| The same test lost 187 mappings | The border router's BIRD was silent for BGP's hold time of 3 s, so both routers lost their sessions. I had first blamed BFD, and did not find what blocked it |

All three fit an overloaded machine, so those tests are unchanged in that respect. The load test passed its last six runs.

## The audit

`scripts/audit` had failed 1 of 9 times on the BGP fabric, on a busy machine, and that record was not kept. With CI's arguments on 0.7.0, 10 of 15 runs passed.
The other five shared their CPUs with a second cluster or with the simulator. In each, the audit's own server stalled for over 1 s, so the audit declared the run invalid.
No valid run had a violation. CI already runs the audits alone, so nothing changed.

Other seeds have [lost first packets to a server's TIME-WAIT](outside-check-0.7.0.md#findings). CI's seed meets that state too: six of its records have about 200 SYNs that were
repeated on a reused endpoint, most after 10 to 20 ms and none after over 0.5 s.
