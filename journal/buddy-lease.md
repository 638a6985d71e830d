# The buddy's lease

A failover that is only a route change needs a buddy that translates. The obvious buddy, which translates its whole table
while it is in the record, binds a port to two flows. `model/ownership.pml` finds a violation without each of four rules:

| Rule | Without it |
|---|---|
| Translate only what is known to be committed | The buddy alone gets a Create. The learner that replaces it takes over and gives the port to another flow |
| A grant starts in log order | The learner applies a Delete and starts the quarantine. The buddy lacks that Delete, and its lease is renewed past the quarantine |
| A read of etcd grants nothing | The same, with etcd as the source of the lease |
| A grant ends with the owner's lease | A deposed owner and its former buddy keep each other's leases alive. This needs four shards |

With the rules, the model has 423,000 states for three shards (305,000 before) and 12.3 million for four. The two violations that need
four shards each took 5.8 million states, so `scripts/check-model` lets the owner change only at the second write for those.

[The long lease](long-lease.md) has since replaced the quarantine in this argument.

**Why the quarantine still suffices.** Every lease, granted or not, ends at most `failover.lease` after a time at which no later owner had acted and
its holder had every Delete logged so far. Any Delete that the holder lacks is later, and so is its quarantine, which is longer than the lease.
The argument does not mention roles, so a replica keeps its lease through a handoff or a takeover, and no packet needs to wait for the next one.

## Choices

| Question | Options | Chosen |
|---|---|---|
| What a buddy does with an uncommitted Create | Buffer records until their commit, or apply them and mark the session | Mark it. A buffered Delete would be acked while the buddy still translates its session, and an error in applying a record would come after its ack |
| How the commit and the grant travel | In each segment, or in a message of their own | Their own. A segment already fills the smallest MTU, and an empty segment for each commit would cost an ack too. The keepalive repeats a lost one |
| A snapshot has uncommitted sessions too | A flag in each entry, or no lease until the snapshot's end is committed | No lease. That is one round trip for each snapshot |
| Several grants wait behind a backlog | Keep the newest, or the oldest | The oldest. The newest would never start |

## A replaced buddy

It keeps its old sessions until its lease ends. If the owner deleted one and its tuple were reused, one connection could leave through
two ports. So the owner deletes no older session for a lease after a replacement, as after a takeover, and passes that deadline on in a handoff.
A buddy that learns of its replacement returns its lease, so a planned change costs nothing. The rule delays the end of closed
sessions, and therefore applies only with `slice::Settings::buddy_translates`.

The owner also [revokes the Deletes](bug-replaced-buddy-keeps-deleted-session.md) that are uncommitted at the replacement.
