# First use of 0.7.0

**Question.** Can a new user install, upgrade and operate 0.7.0 from its documents alone, and is any default unsafe?

**Method.** A model that wrote none of the code followed the documents at commit 368560fb, once. It read the scripts and the deployment test's
harness first, and the product's source only for defaults and to explain findings. `scripts/package` built the packages of 0.7.0 and 0.6.0.
The machines were the guide's eleven, with a fourth shard and a second host, as Debian 12 containers with systemd and no route out.
They shared four CPUs of a busy machine, so the times below are not measurements. Kernel sockets held up to 12 TCP connections, and compared
the public endpoint that the server saw ten times a second. A shard's machine was "lost" by SIGKILL and the deletion of its pinned tables.

**Result.** No connection broke or changed its endpoint except where the documents say so. Three commands gave a misleading report, and several procedures lacked a step.

## What ran

| Procedure | Result |
|---|---|
| The README's commands, `scripts/demo`, the example of `api.md` | Passed. 20 of 20 pings were answered through the crash |
| The deployment guide, on the package | Every block passed, and the download was intact |
| Add a shard and a host; reload; rotate the key; move a VM; retire a shard | No stall above 0.5 s |
| Restart a shard, a router and an agent in turn | The same |
| SIGKILL of all shards and routers | One stall of 2.4 s, and no broken connection |
| Add, allocate, drain and release dedicated addresses | New flows used the documented address |
| Usage, policy, `session delete`, `trace`, `whois`, `session history`, `vm detach` | As documented, except for fault 2. `session history --remote` exits with 1 by default, and names the missing setting |
| Replace etcd after the loss of its data | Healthy 6 s after its start, with the rules and the allocation. See fault 1 |
| Lose both replicas; `slice reset` | The slice's connections got a RST, and new ones succeeded |
| Lose every shard; restore a backup that names a removed shard; `slice reopen` | New flows succeeded. See fault 3 |
| Upgrade from 0.6.0, installed by its own guide | `check` named the missing `failure_domain`. The old connections got a RST, and new ones succeeded a minute after `slice reopen`. The tenant's cap, the attachment and the old flow log remained valid |
| On the upgraded host: a new `--tap` VM, and the old TUN VM attached again with `--tap` | Both worked beside the rules of 0.6.0, and the old VM kept its connections. Neither VM reached the host, a shard or upstream's own address |
| Deploy the API | It answered a scoped token over TLS |
| Downgrade to 0.6.0, and upgrade again without a reboot | Shards and routers started, and the stale pinned tables revived no session. The old agent did not start; see below |

## Faults of the product

None affects traffic. The first has since become an expected failure. The second is now an error, and the third command's message names the lease.

1. **`status` calls a running shard down.** With etcd stopped, a shard that `operator.toml` does not list is `down (no admin address)`. Its slices are critical
   "because the owner is down", although the other shards have links to it. It should be unknown. The procedure for replacing etcd depends on this very output.
2. **`tenant usage` shortens the period without an error.** A `--from` before `usage.retention_days` moves to that limit, and the exit code is 0. So an old month
   has a partial or zero sum, which only the printed `from` reveals. The source refuses a cursor of that age, and an explicit `--from` should be refused too.
3. **`slice reopen` promises too much.** It says that every slice opens after its port quarantine. Seven slices of a shard that was removed with `--force`
   stayed closed for its lease, 1,193 s, and `status` kept advising the command that had just run. An `info` line did name the lease.

Also, `host unload` prints two libbpf errors although it succeeds, and a closed slice without sessions is reported to have 80% of its ports in use.

## Gaps in the documents

All are corrected.

| Page | What was missing |
|---|---|
| Operations | A new shard's keys, uplink and entry in `operator.toml`; the command and the file mode for a host's rotated key; that each tenant's sessions need a `session delete`; the stall when all nodes are killed; how to take a backup and who must own the restored directory; faults 2 and 3 |
| Changelog | That new flows are refused until step 5, and the risk of that step; that `host unload` needs a stopped agent and `--config`; that the agent of 0.6.0 refuses a state file with a `--tap` VM |
| API | Its certificate, and that it must read the hosts' tokens |
| README | That `address add` can also take the session tables below three entries for each port |

## Defaults

The defaults in `docs/configuration.md` that the settings' headers define match the code, including `failover.lease` (20 minutes), `failover.spread_buddies` (on) and
`fast_path.session_capacity`. These defaults have a cost, which the documents state:

- `fast_path.session_capacity` follows only the shard's own prefix. With the /24 of the allowlist example on shards with a /28, the cluster has more ports than table entries.
  This is the one default that can hurt other tenants, and it is a known issue in the README. It should follow the cluster's addresses.
- A tenant has no cap, and can take 89% of the ports until others arrive.
- The lease keeps a lost machine's ports, drains and reopening waiting for 20 minutes.
- The flow log has no destinations, so an abuse report without a port cannot be narrowed down by its server.
- Public internal networks are reachable until `blocked_destinations` lists them.
- The admin API and a host's registration use no TLS without a certificate or CA. The examples set both.

## Not done

The BGP fabric, QEMU and libvirt, the installation without a package, hosts' registration, Prometheus and its alerts, adding a router, `vm move` with a failed host,
real reboots, `scripts/test`, and any load. The tables' fair shares (91%) were read but not exercised.
