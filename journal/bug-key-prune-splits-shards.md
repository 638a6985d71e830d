# The last step of a key rotation split the shards

**Found by** model testers of the operator's tools and of the clients' record.

**Symptom.** While only some shards had reloaded after `key prune`, connections on a draining shard stalled and a quarter of a capped tenant's new flows
were refused. `status` was healthy. `cluster rotate-key` reloads all nodes at once, so no test saw it.

**Cause.** Slice messages were signed with the sender's oldest key. All shards have that one in step 2, but only the newest in step 4, and a shard with
both keys cannot tell the steps apart. It addresses a slice, so it does not know the receiver either.

**Fix.** It sends the message under each of its keys, as routers already send probes. All but the first have a flag, and a receiver takes a flagged message
only under its own oldest key, so no packet is duplicated. Release 0.5.0 drops a flagged message as malformed.

| Alternative | Why not |
|---|---|
| Keep accepting a removed key | The removal would mean nothing, and a restarted shard no longer has the key |
| Change to the newest key on seeing another shard use it | Packets are lost until the news has spread, and again after each restart |
| Two MACs in one datagram | A lookup of a full-size packet has no byte to spare |

**Cost.** From step 2 to step 4, lookups, relays and other slice messages take twice the datagrams, and count twice towards their rate limits.

**Tests.** `test_every_mixture_of_nodes_carries_all_traffic`, `test_shard_crashes_while_only_some_have_removed_the_old_key`,
`KeyRotationTest.SliceMessageArrivesOnceBetweenShardsAtAdjacentSteps`.
