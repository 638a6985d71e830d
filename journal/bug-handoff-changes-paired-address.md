# A handoff changed the address of a VM's new flows to one server

**Found by** a model tester of the core. After a rolling restart under load, up to 31 of 240 servers saw one VM on two added addresses, under the same map.

**Cause.** A flow's preferred address was its hash modulo the address count, as an index in the order in which the replica had learned the addresses.
A learner adds a single address early if a session's record precedes the snapshot's chunk with its prefix. So two replicas could number the addresses differently.

**Fix.** The hash selects a rank among the addresses' values, which every replica agrees on. The indexes stay, because saved tables use them.

| Rejected | Why |
|---|---|
| Send the prefixes before any log record | An owner of 0.7.0 would still send them late, and a restart restores whatever order it had |
| A rendezvous hash | It costs a hash for each address, and would move the pairs of every slice at the upgrade |

**Cost.** A group that got a lower prefix after a higher one changes its pairs once, at the upgrade. Other slices keep theirs.

**Test.** `PortAllocatorTest.PreferredAddressDoesNotDependOnTheOrderOfAddedPrefixes`.
