# Address groups

## Problem

Partners allowlist fixed addresses, and one VM used 48. A blocklisted address could be retired only with its whole shard.
A slice for each dedicated /32 would give 5,000 tenants 5,000 logs, leases and swaps in etcd, and each host would announce each VM to all of them.

## Design

A group is a slice with a list of prefixes that only grows. Its number follows the shards. The flow's home refers a dedicated tenant's flow to it,
by the mechanism for a home without ports. So lookups, hosts and the ownership protocol are unchanged.

| Question | Options | Choice |
|---|---|---|
| What a group holds | Any changing set of /32s; blocks that only grow | Blocks. A /22 on four shards is 4 routes instead of 1,024, no port index is ever reused, and an allocation changes no route. The price is that a prefix cannot be removed |
| Where its blocks are | The slice record; the map; a record of their own | A pool record, and the map once they have routes. The slice record changes only by the replicas' swaps and travels in their messages. With the map alone, a new group would be in it, with tenants' ledgers, before it has a buddy |
| Where allocations are | The map; a version floor over etcd's records; each slice's log | The log. The map is 131 kB, and each version restarts summaries and ledgers. Under a floor, an owner with a stale watch would refuse every tenant |
| A home and a group that disagree | A pending state in etcd; a generation in the referral; an exchange | The target returns the packet and sends its record, and the newer one wins. It needs no etcd, and the referral's header has 2 free bytes |
| Who ends a release | The next `allocate`; the owner | The owner, as it releases buckets. Then `list` needs no shard, and the simulator covers it |
| The index of quarantined ports | An array for each address (252 KiB on each replica); a hash map; shared chains | 524,287 chains for a group. A hash map's growth would stall the worker |

## What was subtle

- **An entry that an owner logged without a commit.** It is deposed, takes over again, already has the entry, and so never logs it. `--wait` then returns, and
  the buddy lacks it. Every owner therefore logs its table again. `model/address_release.pml` (2,337 states) has a violation without this rule and without each of five others.
- **An old referral.** A flow that was referred to a shared slice keeps the referral for some seconds after its end. Its successor on the same ports got a shared address there, until the target checked the tenant too.
- **A group that the home's map lacks.** The home takes a referral to an unknown slice as ended. So a tenant's record names a map version, and raises the floor.
- **An ended session that waits for a deposed owner's lease.** A new connection on its ports normally revives it, because the deposed owner would translate that connection
  with the old port. A tenant that has since got dedicated addresses would get a shared one. The first version refused such a connection, and the seeds' checker excused that
  as rare, since one of 200 seeds reached it. That guess was wrong: a client that reuses its ports had 143 refusals within 10 s of one crash. Now the owner deletes the session, withholds its port
  until the lease's end plus the quarantine, and refers the flow. It does the same on a drained or released address. The excuse is gone.
- **That deposed owner still has the old session.** If the host missed the redirect and its router reached only that owner, the new connection's segments left with the old port
  (`SuccessorWhoseRedirectIsLostAvoidsTheDeposedOwnerOfItsHome`). A delivery already names its slice, so the host now takes the flow's slice from the SYN-ACK. No segment can precede that,
  whatever the lease's length. It does not help if the new session is on the *same* slice, after the drain of one of its addresses. There the host would have to reach the new owner for the SYN and
  only the deposed one afterwards. The alternatives are to give the flow the drained address or to refuse it, and both are wrong more often.
- **A deposed owner of the group too.** Seed 1000800434 sent such a segment to the group, as it should, but reached a deposed owner, which missed and passed it on to the deposed home.
  A dedicated group now commits a barrier before it passes a packet on. Established flows come that way only until one redirect has corrected their host's home group.
- **A session can precede its prefix in a snapshot.** The port space therefore also grows by a record's address. Such an address is not announced: on a BGP fabric its /32 would outrank the owner's block.

A wrong guess: the checker first remembered only the sessions of live flows. It reported an abandoned connect's successor, which had correctly kept that session.

## Measurements

`tests/e2e/measure_addresses.py`: four shards and two routers on three CPUs of a busy VM, with 5,120 addresses in four groups. One run; each range is of three calls.

| | No tenant | 5,000 tenants |
|---|---|---|
| `address allocate --wait` | 64 to 69 ms | 168 to 192 ms |
| `address release --wait`, without sessions | 106 to 117 ms | 328 to 362 ms |
| `address list` | 76 to 84 ms | 216 to 221 ms |
| `session whois ADDRESS` | 61 to 77 ms | 154 to 162 ms |
| An allocation through the API, median of 100 | 30 ms | 31 ms |

An allocated address that had never carried a flow added 17 KiB of resident memory, on all nodes together. Flows make its bitmap resident,
which by calculation adds 32 KiB on each replica, and the group's 2 MiB of chains. The API first listed all addresses for each change, as the commands do,
and its median grew from 32 to 58 ms within 1,000 tenants. It now plans from its watch.

`workloads/peak-dedicated.toml` at 5% of its load on three busy CPUs refused 404 first packets as `quota_unavailable`, and 1,223 in a second run, whose losses followed the added shard.
The cause is in [quota-ledger.md](quota-ledger.md#what-failed). The cost of a flow and the runs at full load are in [home-groups.md](home-groups.md).
