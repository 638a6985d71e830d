# Three shared resources had no shares

**Found by** a model tester of the system's limits. A model developer added the fragments.

| Symptom | Cause |
|---|---|
| While one VM aborted 38,000 connects a second, its neighbor's closed sessions lasted over 20 s instead of 10, and it was refused at its cap | One cursor served the host's whole flow table, and stopped for each 64 probes |
| Three tenants sent 30,000 first packets a second each, and 211 of a fourth one's 1,001 connects needed a second SYN | A sender could take half of its class's token bucket, so two emptied it |
| Three servers' fragments displaced those of another tenant's server | The same, in another class |

## Fix

**The scanner's pass only queues the due entries**, for each attachment, and the queues take turns. A budget for each attachment in each pass would have needed a cursor for each too, or its entries with high indexes would starve.
It costs the agent 4 bytes for each entry that the table has had, and 4 more for each queued one.

**A sender's rate and burst shrink with the free part of the class's bucket.** With a tenth free, it gets a tenth of the rate. So N senders with excess demand leave about 1/N of the bucket to everyone else, and a lone sender has what it had.
This holds for all seven classes whose senders XDP cannot verify. It costs those packets a division and one more lookup of a bucket, and translated packets nothing.

| Tried or rejected | Result |
|---|---|
| A sender whose own bucket is nearly full bypasses the class's | Not built. Twenty senders at 9% of the rate each have full buckets |
| Only the rate shrinks | Enough for three senders. Twenty emptied the bucket with their bursts before the lower rate took effect, and the quiet tenant lost 2 of 300 packets |

A lookup's tenant is not verified at that point, so its drop still counts only as `worker_rate_limit`. Any sender could otherwise raise another tenant's refusals.

**Tests.** `SharedResourceTest`.

## What tenants and VMs share

| Where | Resource | Rule |
|---|---|---|
| Host | Packet and first-packet rates | A bucket for each VM |
| | Flow table; queue to the agent | A VM holds no more than remains free |
| | Checks, probes and notices of the scanner; reads of TUN devices | In turns |
| | The agent's packet socket | Only each device's qdisc limits it |
| | Copies for a failed router | **No share.** The oldest are overwritten, so a flood shortens everyone's replay |
| Router | Queues without XDP | By tenant or source address, once the socket fills |
| Shard | Tokens for packets to a worker | A bucket for each tenant, or the rule above |
| | Queue to a worker; admission credits; waiting and held packets | An account holds no more than remains free |
| | First packets; released packets | In turns |
| | RSTs and ICMP errors | A rate for each tenant |
| | Reassembly | The largest account loses first |
| | Ports; session tables | A multiple of what remains free |
| | VM entries | None. Only the operator adds VMs |
| | Notices that await a commit | **No share.** A slice takes 4,096 in each round trip to its buddy, and hosts repeat the excess |
| | Expiry timers, reachability queries and the scan for detached VMs | **No share.** They run in the table's order, and a tenant adds work only in proportion to its sessions |

The three without a share were read, and not tested under a flood.

**What remains.** A later fragment has no port, so its only sender is its source address, and addresses share 256 buckets. A flood from the same server, or from hundreds of addresses, still displaces fragments.
`SharedResourceTest.FloodFromTheSameServerLeavesFragmentsForAnotherTenant` shows it.
