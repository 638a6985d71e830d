# A removed slice took the replies of its successor

**Found by** model testers of placement and of recorded traffic.

**Symptom.** On the BGP fabric, after a shard was removed and added again, all replies to its prefix were dropped, at once or from its
next crash on. `status` was healthy.

**Cause.** The fast path's index had each address twice, and found the removed slice first. The replies that it then
[held](bug-removed-slice-holds-packets.md) kept it from being destroyed.

**Fix.** A removed slice holds nothing, so it ends after `bgp.route_propagation`. That can still overlap its successor, so an address
now belongs to the slice with the greatest id. The writer decides this: comparing ids in the XDP program would scan a whole bucket for
each reply.

**Cost.** None known.

**Tests.** `test_replies_reach_a_prefix_that_is_added_again_under_traffic` and `SliceWriterTest.AddressesBelongToTheSliceWithTheGreatestId`.
