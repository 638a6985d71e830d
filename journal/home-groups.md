# A group as its tenants' home

## Problem

Every dedicated flow was referred: a commit at its home, a relay, a redirect and a sweep, besides the session. The target is 1.25 times the cost of a shared flow.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Tenants in the placement map | A map version for each allocation, and each restarts summaries and ledgers. A bucket would need every shared slice as a previous holder |
| One wildcard referral in each home's log | A release must turn it into referrals for single flows, while new flows wait. A slice that is added later knows nothing of it |
| A relay without the home's commit | It keeps the relay and the redirect for each flow |
| **A home group in the tenant's record, and a hint on the host** | It needs 4 more bytes in some lookups, and a third commit for as long as the tenant has a shared session |

## Design

`slice/home_group.h` has the three rules. The group is like a previous holder of all the tenant's flows, with the record's generation in place of the map version.

- **The host's hint is only a hint.** A redirect from an exclusive group sets it for the VM, and any other redirect clears it. So the map is unchanged, and a stale host is merely slower.
- **The group asks the slices one after another**, for all its tenants together. Asking all at once would repeat up to 256 entries a second for each tenant that keeps a shared session for hours.
  The result is in the group's log, so a takeover asks nobody.
- **It asks the slices of etcd, not those of the map.** A slice that is being added can enter the map later with an old view of the tenants. One that the group's view lacks was created after the record.
- **The group is asked between a lookup's two passes.** Earlier, an established shared flow would wait for the group's buddy. Later, a dedicated one would wait for the holders' buddies.
- **The group leaves the record itself**, when it has no session of the tenant. Otherwise a released tenant would pay a commit for ever.

A seed in a thousand showed that the miss's 4 bytes made a referred DNS query of 1,368 bytes exceed the lookup's room. A referral now omits them.

While any tenant has a home group, XDP cannot tell that a datagram without a session is a first packet, so the worker applies the admission credits to UDP. Referrals had the same effect.

## Measurements

`workloads/dedicated-flows.toml`, in packets per CPU-second of the shards. The packets of a flow are the same in all columns.

| | Shared | Dedicated, referred | Dedicated, home group |
|---|---|---|---|
| 3,000 flows/s on three busy CPUs, one run each | 42,314 | 26,625 (1.59 times the cost) | 41,464 (1.02) |
| 20,000 flows/s on 32 idle vCPUs, three alternating pairs, all valid | 74,946; 80,134; 73,588 | Not run | 72,567; 69,844; 71,367 (1.03; 1.15; 1.03) |

The first packet's p99 in those pairs was 2.9, 1.8 and 1.2 ms for dedicated flows, and 2.9, 0.5 and 1.1 ms for shared ones.

`workloads/peak-dedicated.toml` with 100 s of measurement, on the same machine, at 55,400 flows/s. **All three runs were invalid**: the generator was late, and the vCPUs waited 276 to 500 s for the hypervisor.

| | Seed 1 | Seed 3 | Seed 2, with the 5,000 tenants shared |
|---|---|---|---|
| The generator's worst delay | 62 ms | 30 ms | 3,659 ms |
| Dedicated flows | 611,426 | 612,789 | 38,099 |
| Wrong addresses, broken flows, lost mappings, double bindings | 0 | 0 | 0 |
| Stall at the crash; at the pause, ms | 28; 44 | 22; 122 | 71; 1,340 |
| Refused as `overload` | 2,312 | 1,764 | 1,767,163 |
| Refused as `quota_unavailable` | 0 | 0 | 41,905 |
| Refused as `buddy_unreachable` | 0 | 1 | 36,015 |

The third run was meant as the control for the stall, but its machine was overloaded, so "the stall is unchanged" is not shown. Its `quota_unavailable` refusals were not traced.
In the other two, the lost first packets that the report lists came 2 s after `add_shard` began, and those flows then got what appear to be the added shard's addresses. That failed the bound on first packets.

## Not done

- A tenant with addresses in two groups is always referred, and also asks its home group while that has a session of it.
- No model covers the three rules. Scenarios, mutations and the seeds with addresses do.
