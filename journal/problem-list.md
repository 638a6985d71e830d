# One list of problems

**Problem.** With a dead host, or every link to the upstream peer cut, `status` began with "Healthy" and the dashboard
listed nothing. The two had separate code for what is wrong, and both took their headline from the slices alone.

## Where a problem comes from

| Option | Why not |
|---|---|
| Widen `healthy` | Scripts wait for it before they stop the next shard, and one dead host of 2,000 would block them |
| Send probe flows from `status` | It needs a VM on every host, and names no cause |
| Each node reports its own problems | A dead node reports nothing, and no node sees that 2,000 broken links share one router |
| **Derive them in the command line from the nodes' reports** (chosen) | It sees only the nodes in `operator.toml` and etcd |

Only the last was built. A condition of a node is one row of a table, and all nodes with it share one line. Links are
grouped by the node with the most broken links, three times for each state, and the rest share a line. A drain has no
deadline, so it is `info`: as a warning it would fail `status --check` for hours.

## The exhaustive test

`tests/e2e/exhaustive_fault_visibility.py` injects 149 faults, each into its own cluster, and probes open and new flows
after 1 s and 17 s. Both runs shared the machine with other work, at a load average of 80 to 300 on 32 cores.

| Run | Passed | Others |
|---|---|---|
| First | 142 | During the peak of the load, 3 clusters did not start, and 4 pages did not match `status` within 10 s |
| Second, which also opens flows after each recovery | 148 | A partition between routers and etcd, which exchange no packets, seemed to stop traffic while `status` was healthy. A 64-shard cluster was running beside it, and the nodes' logs show links failing from stalls. They dropped nothing. |

The partition between routers and etcd stopped no traffic in 18 later attempts on ead268f: three runs of its six cases, on two shared CPUs of a busy machine.

In the second run 48 faults stopped traffic, and each was listed. One of them is only a warning: hosts reach one router,
upstream reaches the other, and the routers are cut apart. Every node is then ready. The reverse also happens: a router
with no route of its own is not ready, but forwards through its peer, so two such faults are critical while traffic passes.
Exact severities need a search for paths through the routers, which was not worth writing for this data path.

The first harness kept its flows across faults, and reported that traffic never returned after a restart of the upstream
peer. A flow of the harness stops sending after its first error, and the servers lose their route with that process.

## Stale samples

The server used to query the cluster inside a request. Without etcd, the listing of tenants blocked for 5 s, and the page
stamped the answer with the time of its arrival. Shorter timeouts would have left a listing of every tenant record twice a
second. Now the shards report the caps, only the status reads etcd, and a thread samples once a second. The page computes
the age on a timer of its own, because a request to a paused server does not fail. The cost is that the server polls with no
viewer; in return it has five minutes of history, and keeps a failover that a restarted shard has forgotten.

A drain's bar first counted sessions alone, and was full when a blocked drain had none. Averaging sessions and replicas
showed 33% before any session had ended, because a draining shard gives up its buddy roles at once. Replicas now count
only after the last session.

## Times

64 shards with 125 ms heartbeats, at a load average of 140, alternating with 0.3.0's command line. Three runs each.

| | 0.3.0 | Now |
|---|---|---|
| `status` | 0.28 to 0.42 s | 0.32 to 0.58 s |
| `status` with a paused shard | 0.81 to 0.87 s | 0.80 to 1.15 s |
| From a second pause until the page names that shard | | 2.3 to 3.8 s |
| A request for a sample | | 8 to 307 ms |

## What `healthy` covers

It was true while an owner had no uplink, no router had one, or a running host had no path. A problem now says whether it makes the cluster unhealthy, so the two cannot
disagree. A dead host still does not.

It was also true for about 0.5 s after an empty etcd had started, when `shard evacuate` still failed: the shards' reports alone were healthy. A shard now reports the revision that it has seen and its
pending repairs. Its revision can also exceed etcd's because the two are read at different moments, so `status` then asks again, with etcd last. The same second query hides the
milliseconds of a handoff in which no shard reports the owner's role.

The exhaustive test now has 152 faults, and also requires `healthy` to be false while traffic stops. In the last full run 148 passed. In three of the others a router's route outlasted a cut from the border router by
the BGP hold time, so failed pings now count too. In the fourth, the hosts reached only a router without routes. Some one-way cuts drop only the answers to probes, and are critical although traffic passes.
