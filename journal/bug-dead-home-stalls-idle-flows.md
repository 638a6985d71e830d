# The dead processes of a new home stall idle flows of other slices

A model tester with a recorded load found it. **It is open.** After `shard add`, the processes of one new slice's owner and buddy died. Idle flows whose sessions were on healthy slices then passed nothing from their VMs.

**Cause.** A host stores no slice for a flow on its home. After a change of the map, the flow's next packet goes to the new home, whose lookup needs a worker.

**Proposed fix, not built.** At a change of the map, the scanner gives each older entry without a redirect its former home. A redirect is only a hint, so that is safe.
Most established flows would then need no lookup, so the tests and seeds of lookups would need another way to cause them.

**Test.** `OpenCloseIssuesTest.IdleFlowNeedsNoProcessOfItsNewHome` is expected to fail.
