# A reload of a long `blocked_destinations` list stalled every shard

**Found by** a model tester of the operator's tools. 0.5.0 has it too.

**Symptom.** With 187,000 sessions on each of three shards, a reload of 4,500 prefixes stalled established flows for over 2 s. With 25,000 it took 8.9 s, lost 14,700 messages and moved 8 to 16 slices.

**Cause.** A worker checks all its sessions against the new list in one iteration, and `DestinationFilter` searched the list linearly. All shards reload at once, so no buddy could help.

**Fix.** The filter sorts the prefixes, drops the nested ones, and uses a binary search. It has no cost. With 25,000 prefixes the tester's script now shows no loss, no change of owner and a longest gap of 7 ms.

**Test.** `DestinationFilterTest`. Its large case takes a fraction of a second, and had not ended after 20 s with the linear search.
