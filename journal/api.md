# The API

## Problem

The command line held all logic. A control plane needed the cluster key, full access to etcd and every host's admin token, had no roles and no audit log,
and 2,000 hosts had to be listed in a file.

## One table

A route is a value: method, path, scope, parameters, schemas and a handler. The checks of arguments and access, the OpenAPI file, the metrics and the audit log are
written once, over that table. A hand-written OpenAPI file with a JSON Schema library would have needed a second list of handlers, and a test that the two agree.
Requests are flat, so the checks are 60 lines.

A tenant's token is denied unless a route opts in. The server then sets or compares the argument `tenant`, so a handler has no code for tokens, and a unit test
holds every present and future route to that.

## Tokens

| Option | Why not |
|---|---|
| Signed with a key derived from the cluster key | A rotation of that key would end all tokens, and one token could not be revoked. |
| A file on each instance | It is state, with 2,000 hosts' and 5,000 tenants' entries to distribute. |
| **A hash in etcd** | |

Shards write tokens and registrations back after a loss of data like any record, so a restored backup does not revive a revoked token. Only the command line creates
tokens: a response with a new secret cannot be idempotent, and a scope that creates tokens would be every scope.

## Reads come from a watch

I first planned a linearizable read of the token for each request, for an immediate revocation. But such a read passes through etcd's log, so any tenant could
load the etcd on which takeovers wait. Instead every read is served from one watch, an instance that has not reached etcd for 10 s serves nothing, and a write
returns once the instance's own watch shows it.

## Pages of sessions

A shard scans its table in fixed ranges of ids, and a session's id is not in the reply. A count of sessions to skip would miss one whenever an earlier one ended.
The cursor is therefore the range and the last public endpoint in it. Ids differ between replicas, so the cursor has the epoch, and a new owner starts its slice again.

## Measurements

`tests/e2e/measure_api.py` has real etcd, two shards and the API, and mock hosts in Python, with TLS on both hops. All shared 3 CPUs of a machine whose load average was 60 to 80.
Its OpenSSL preferred the curve P-384, whose key exchange took 1.5 ms against 0.06 ms for X25519.

| Design | Hosts, VMs | The API's CPU for each attach | At 100 a second, a tenth to silent hosts |
|---|---|---|---|
| A connection for each request | 100, 500 | 19 ms | It served about 55 a second; p99 3.0 s |
| Callers keep their connection, and the two requests to a host share one | 100, 1,000 | 8 to 9 ms | p99 242 and 86 ms |
| The same | 2,000, 40,000 | 8 ms | p99 110, 116 and 111 ms; at most 174 ms |

I had expected etcd to be the limit. It needs under 4 ms for each attach; a profile had 80% of the API's time in libcrypto, half of that on the listener's one thread.
A real host's work (a device, an fsync and a shard's answer) is not in these times.
