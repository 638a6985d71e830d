# Both replicas in one failure domain

## The default domain

**Problem.** `failure_domain` defaulted to the shard's address. The ring of buddies is sorted by domain, so a buddy was usually the next
address, which tends to be in the same rack. By calculation, 7 of 8 pairs then share a rack of 8 shards, and its loss ends their sessions.

| Option | Result |
|---|---|
| Derive the domain from the address's /24 | A guess about the network. One flat subnet makes one domain, and the order is again by id |
| Hash the default, so that pairs are random | With 8 racks of 8, one pair in 9 still shares a rack, so most racks have one |
| Require the key (chosen) | One more line in each `shard.toml` |

## The hold-down

**Problem.** With two domains, one restarts. Meanwhile every slice has both replicas in the other. The returned shards then waited
for their hold-down of 5 to 60 s, `status` said `healthy`, and an operator who restarted the second domain reset connections.

**Rule.** While the buddy is in the owner's domain, any healthy shard in another replaces it at once, the native shard too. The hold-down
protects against a flapping shard, which as a buddy only delays new flows. The failback of the owner's role keeps its hold-down.

A candidate that fails as a learner is tried again after twice `ack_timeout`. With so short a delay, an unusable first candidate would
displace the snapshot to a healthy second one for ever, so the current learner is preferred.

**`status`** lists `replicas_share_domain`. Making `healthy` false whenever it does was rejected: during the outage of one of two domains
nothing can be improved, and a script that waits for recovery would never continue. It is false once a shard answers in another domain.

**What stays.** A failback to a native shard in the current owner's domain passes through a pair in that domain, for about two snapshots.

**Tests.** `DomainRestartTest`, `FailureDomainTest` and `ClusterStatusTest.ReplicasInOneDomainAreUnhealthyWhileAnotherDomainRuns`.
