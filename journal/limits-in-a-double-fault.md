# Limits and addresses while a slice is silent

Model testers found the first two, and a model developer the others. All stay open. No fix was built: each design below was rejected on paper, for the reason given.
They share one cause. A silent slice may be dead, or alive on the other side of a partition, where it still acts.

## A capped tenant is refused on healthy slices

With a shard and etcd down, a ledger on that shard has no successor, and each slice has only its standing grant.

| Design | Against it |
|---|---|
| A second ledger grants the free quota | The first may reach etcd and other slices, and grants it too. The tenant gets twice its cap |
| The slices hold all free quota in advance | Without a fault, a burst on one slice then waits for a recall from all others. And each has only 1/N of it |
| A second ledger pools the standing grants of the slices that it reaches | It is safe only if no slice returns to the first ledger with a limit that the second has changed, which needs agreement on the ledger's term. That is what etcd provides. It would also gain at most half of the free quota |

So all of an exact cap cannot be available on both sides. `OpenLimitIssuesTest.HealthySliceAdmitsACappedTenantWhileAShardAndTheStoreAreDown`.

## Another address does not replace a lost one

The tenant's home group may hold any of its flows without a referral, so every lookup needs that group's miss. Without it, a live flow of a group that is only cut off would get a second endpoint.
Letting SYNs pass is no safer: the cut-off group still admits the tenant's flows alone, so a repeated SYN and the data could use different endpoints.
`slice reset` is the operator's statement that both replicas have stopped, and the manual now names it as the first step. `OpenSliceIssuesTest.NewAddressServesATenantWhoseGroupHasLostBothReplicas`.

## A rate can double

| Design | Against it |
|---|---|
| No token while the ledger is silent | The only exact one. It refuses every flow of a tenant that is far below its rate, which is the first issue again |
| An equal part for each slice | A tenant on one of 256 slices gets 1/256 of its rate. In a partition, the ledger also grants the whole rate to its side |
| Half of the recent rate, or half of an equal part | It halves a tenant at a tenth of its limit |
| The next slice of the ring stands in | Slices that see different peers, or a round trip above the timeout, each choose their own, and each grants the whole rate |

`OpenLimitIssuesTest.RateHoldsWhileItsLedgerIsSilent`.

## A deleted session forwards in a partition

No message reaches the former replica, and it must keep serving for its lease, because it cannot tell the partition from the loss of etcd and its buddy. The host could drop the flow's packets, but it may be on that side too.
The command reports these sessions as `unconfirmed_count`. `OpenLimitIssuesTest.DeletedSessionForwardsNothingInAPartition`.

## A buddy alone drops the packets of a dormant or expiring session

The buddy may have been replaced without knowing it. The owner frees the port of a session that was already past its timeout without waiting for that buddy's lease, so translating it could bind a port twice.
Waiting instead would extend each dormant session by a lease at every change of buddy. `OpenSliceIssuesTest.BuddyAloneServesTheLiveFlowOfADormantSession`.
