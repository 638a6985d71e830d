# A marker of XDP named another tenant's VM

**Found by** a model tester of the hosts. Two tenants' VMs received UDP streams while their agent restarted with another `flow_capacity`.
In 7 of 13 restarts one datagram reached the other tenant.

**Cause.** XDP verifies a delivery and leaves only the VM's slot in the marker. The agent replaces the TC program before the XDP program, and
new tables can give the slot to another VM. A detach and an attach can do the same within one set of tables, while GRO holds the packet.

**Fix.** Each slot has a serial in `device_bindings`, which outlasts the tables, and changes with the slot's VM or device. The marker has 15 bits of it, and TC drops a
packet with another serial as `wrong_recipient`. XDP marks only if the slot's device belongs to the verified VM, so an old program marks nothing for a slot that it has lost.
The markers of 0.7.0 have zeros there, which is the serial of a slot that has not changed since.

**Rejected.**

| Option | Why not |
|---|---|
| Detach XDP during the change | It resets the link of many NICs, and GRO may still hold marked packets |
| A generation of the tables in the marker | It misses the reuse of a slot within one generation, and drops the packets of VMs that keep their slots |
| Keep each VM's slot in new tables | 0.7.0 left the entries of detached VMs in `vm_devices`, so those do not say which slots are in use |
| A hash of the VM's id | It would only make the leak 32,768 times rarer |

**Cost.** Three more array lookups for each delivery with XDP, one of them for each merged packet. Not measured.

**Test.** `HostDevicesTest.XdpProgramOfOldTablesDeliversNothingToTheNextVmOfASlot` stops between the two replacements.
