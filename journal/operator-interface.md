# Status, the admin API and the deployment test

## Where `status` gets its facts

**Problem.** There is no controller to ask, and `status` is needed most while something is down.

| Option | Fails when |
|---|---|
| Read etcd only | etcd has no liveness: a slice whose two replicas are dead looks protected |
| Ask the shards only | A slice whose replicas are both down disappears, and a deposed owner still claims its slice |
| Shards publish their status in etcd | Writes grow with the cluster and compete with takeovers; nothing works without etcd |
| **Both in parallel; the record with the highest generation wins** (chosen) | A silent node costs the full timeout |

Only the last was built. A slice counts as protected only if owner and buddy both answer with the
record's epoch. The owner's word alone would show `healthy` between a buddy's crash and its detection,
and a script that waits for health would go on to stop a second shard.

With 64 shards on the 32-core machine, three runs each: 0.12 to 0.15 s, and 0.69 to 0.70 s with one
shard paused. The timeout is 600 ms.

## Admin API

A local cluster's commands use Unix sockets: a crashed node refuses at once, where TCP to a silently
crashed machine would wait for the timeout in every poll. State directories can exceed the 108 bytes of
`sockaddr_un`, so both sides go through `/proc/self/fd`.

Over TCP the API was at first plain HTTP with a token, by analogy with the underlay, which is
authenticated but not encrypted. The analogy is wrong: a datagram's tag cannot be used again, and a
bearer token can. The listener now serves TLS, and the guide sets that up. Two details:

- The guide's etcd CA could have issued the certificates, but etcd accepts any certificate of that CA
  as a client, and every host would have held one. So the admin API has its own CA.
- Refusing plain HTTP would stop released configurations from starting. `check` warns instead, and
  the units run it before each start.

Prometheus gets a token for three paths, not one for every GET: `/v1/vms` returns signed attachments.

One token for all nodes would have given every host access to the shards, which its derived
key is meant to prevent, so hosts have their own. They still share that one.

The move counter of an attachment is at least the Unix time. A plain counter cannot be read from a dead
host, which is when a VM most needs to move.

## Attachments in `trace`

Asking the hosts would need every one of 2,000 in `operator.toml` and a request to each. Routers
already know each VM's tenant, address and host link, and they are the ones that drop the packet. A
router that does not answer turns "not attached" into `unknown`.

## Removed shards

Leaving a removed shard out of every request was the simplest fix for `reload`, but while it runs it
still answers `whois` and must get new keys to be added again. So it is asked, and left out of the
result only if it does not answer.

## Testing the deployment guide

Running the guide's commands in bare network namespaces needs stand-ins for `apt-get` and `systemctl`,
and then tests neither the package's dependencies nor the units' sandbox. So the test boots eleven
`systemd-nspawn` containers from a debootstrap image and runs the guide's blocks verbatim. It needs
control groups of its own, which is why `scripts/test` does not include it.

## Checking the upgrade from 0.1.0

A local cluster of 0.1.0 got the new binary by the changelog's steps. Tenant settings, a moved VM and 20
`whois` answers were the same afterwards. No option, metric series or JSON field of the inspecting
commands had gone or changed its type, and the new `check` accepted all 267 settings tried that the old
one accepted. Only the flow log's part became a test, because the rest needs the old binary.

## What a walk through the commands found

- `whois --at` refused the output of `date --rfc-3339` and `date -R`, although abuse reports quote times
  that way. A time without a zone, or with one like `CST`, is still refused: a guess would accuse the
  wrong tenant.
- A shard whose configuration was not copied from the example had no flow log. A fixed default path
  would make two shards on one machine collide, so the default follows systemd's `StateDirectory`.
- 139 variants of the configurations, a key file and a workload (byte order marks, CRLF, no-break
  spaces and so on) were each accepted, or refused with the line or key.

## Speed of the commands in 0.4.0

`python3 tests/e2e/measure_commands.py status|list`, on a busy 32-vCPU AMD EPYC VM that also runs all nodes.

| `status` with 64 shards, three runs | On 18 CPUs | On 7 CPUs |
|---|---|---|
| All answer | 0.16 to 0.24 s | 0.35 to 0.52 s |
| One is paused | 0.72 to 0.83 s | 0.83 to 1.14 s |

`session list` prints rows as they arrive, and a worker reads only 2,048 sessions at a time. It listed the
1,338,385 sessions of `workloads/peak.toml` in 29 s, under that traffic but with few new flows. One run of
each, on 18 CPUs:

| | Lost packets | Longest stall | First-packet p99 |
|---|---|---|---|
| Without the listing | 0 | 16.7 ms | 4.7 ms |
| With it | 0 | 17.3 ms | 5.5 ms |
