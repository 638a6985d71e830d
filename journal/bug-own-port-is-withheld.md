# A reused tuple was refused on an empty dedicated address

**Found by** a model tester who recorded the clients' requests. A client with a fixed source port was refused as `dedicated_ports_exhausted` for 68 s, with 64,511 ports free.
It followed a shard's loss, a release of the tenant's address and its allocation again.

**Cause.** The allocator prefers the port that the same flow has just released. That port was withheld for a former replica's lease, which only the caller knows.
So all 32 draws returned the same port. A shared slice hid this by referring the flow elsewhere.

**Fix.** Only the first draw may return the flow's former port.

**Rejected.** Teaching the allocator which ports are withheld would give that state a second home.

**Cost.** None on a first draw.

**Test.** `PortAllocatorTest.ReusedTupleGetsAnotherPortWhileItsFormerOneIsWithheld`.
