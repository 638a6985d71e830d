# A buddy could not relay large replies with Don't Fragment

**Found by** a model tester of the core, on the BGP fabric.

**Symptom.** 1,500-byte UDP replies were lost whenever the fabric sent them to another shard than the owner: for 11 s after the owner's BIRD stopped,
and 1,824 of 70,000 in an evacuation and its failback.

**Cause.** A shard split a relayed reply above the tunnel's MTU only if it lacked Don't Fragment, which Linux sets by default. Its socket refused the others.
The earlier test used a reply that the server had already fragmented.

**Fix.** It splits all of them, as the owner does for the VM. A whole packet first gets a new IP ID, because such replies often all have ID 0.

**Test.** `test_buddy_relays_large_replies_with_dont_fragment`.
