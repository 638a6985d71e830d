# Flow tags

## Problem

A former replica may translate the sessions that it had for as long as its lease runs, and a host cannot know that it reaches one. Only SYNs and DNS queries said
which flow of a tuple they belong to. So neither that replica nor the owner could tell a flow from the next one on its tuple. With a lease of 20 minutes:

| Wrong answer | Test |
|---|---|
| After one crash, new UDP flows on idle tuples kept shared addresses that their tenant had left. So did new flows on a draining shard | `DormantTupleTest` |
| A new `deny` rule cut a one-way flow that only the former replica had served | `FlowTagTest.NewRuleSparesAOneWayFlowThatOnlyADeposedOwnerHasServed` |
| A shard that was removed by force, but still ran, translated the tuple's next connection with the old endpoint, and the server reset it | `ReboundTupleTest.LeavesTheSliceOfARemovedShardThatStillRuns` |
| The same after an address's drain, with 10 s too | `ReboundConnectionTest.LeavesADrainedAddressDuringAShortLease` |
| `session delete` reported sessions as ended that the former replica still forwarded | `FlowTagTest.DeletionReportsTheSessionsThatADeposedOwnerMayTranslate` |

## Options

| Option | Why not |
|---|---|
| Deliveries carry the epoch, and the host drops an older one's RST | The data still leaves from the wrong endpoint. A one-way flow has no delivery. A former buddy has the current epoch, and a removed slice's epoch says nothing about its successor |
| Hosts echo the newest epoch, or a cookie for the endpoint | The same three gaps, and the owner still cannot tell a new UDP flow from an old one |
| Packets carry their flow's age, and a replica refuses flows that began after its last confirmation | It needs no state, but a connection can reuse a tuple within milliseconds of a replacement, so the margin is a window of wrong answers |
| Every packet carries the connection number | A large packet's stamp has no 48 bits, a full lookup no 12 bytes, and each move would renumber every flow |
| **Every packet carries a tag of 32 bits, and a replica translates another tag than its session's only after a commit** | |

A former replica commits nothing, so it serves only the flows that it had. The owner may therefore give the next flow any endpoint, and on a dormant session another tag means a new flow.
That deleted the two special cases, "keep the endpoint during a long lease" and "apply only the policy to a dormant session". `model/flow_tags.pml` has a violation without each of seven rules.

## Where the tag is

It needs no new byte in a session, a log record or a host's datagram. A connection's tag is the low half of its SYN's number, which the session has. A UDP or ping session keeps its tag in the unused number.
The stamp has it in the number's place, and with a range in the map version's, which is only a hint there. A lookup grows by 4 bytes, so a full packet fits with two more slices in its route instead of four.

## When host and session disagree

| Case | Repair |
|---|---|
| A new UDP flow on a session that has not expired, or one whose host has lost its entry | The owner commits the new tag, as it does a DNS query's number |
| A connection whose host has lost its entry, or a second SYN on a live tuple | The packet waits for a barrier, and a Redirect then brings the tag. The owner cannot adopt one, because notices compare whole numbers |
| A move | It copies the tags |

Letting packets without a tag pass would have been simpler, but then a move into the former replica's partition resets the connection. Giving them only a short lease would have left them that way for life.
An owner without a buddy changes no number, because one that is not committed stops the session's outbound packets.

## Replies to a dormant session

An outside check found one more wrong answer after one crash: servers of flows that had idled out revived 45 dormant sessions, and the tenant had 145 with a cap of 100.
A reply has no tag, but the host of a flow that a former replica has served still has its entry. So the reply waits while the owner sends a reachability query, and the agent's answer has the entry's tag.
A connection's entry outlasts its timeout, so it loses its tag then. Dropping the reply would have been simpler, and would break a live flow whose server speaks first.

## Displaced ports

The old port of a rebound tuple is withheld while the lease runs. That used to be rare, so it outlasted a return, made XDP pass all unmatched replies to the worker, and did not delay a shard's drain,
after which a removal would have forgotten it. All three are changed.

## `session delete`

Nothing can reach a shard on the far side of a partition, and its host may be there too. So the command counts those sessions as `unconfirmed_count`, also when it is repeated.

## Limits

- While a slice has no buddy, a flow whose host has lost its entry stalls, and so does a new UDP flow on an idle session. Before, both passed.
- A UDP flow that only a former replica has served for longer than its timeout, and whose host then loses its entry, is admitted as a new one. With a lease of 10 s it would have expired.
- UDP flows beyond a VM's share of its host's table have no tag, so two on one tuple look alike. A replica serves them only for the confirmation timeout, as with a lease of 10 s.
- A host's entry outlives its flow while the agent is stopped, and by up to one timeout after a move. The tuple's next UDP flow then continues the session.
- Only the agent's direct answer has the tag. Without it, or without the entry, a dormant session passes no reply until the VM sends.
- Two flows on a tuple have the same tag with a probability of 2^-31.
