# VLANs, bonds and NIC settings

**Problem.** A VLAN has no XDP of its own. `check` accepted one as `uplink.interface`, and the start failed. Without that key, workers sent 4,800 of 4,800 packets,
which all counted as the fast path's, and the sockets accepted tunnel datagrams from the uplink. An active-backup bond translated 200 datagrams for 100 while its switch flooded.

**VLANs.** Generic XDP on the VLAN device needs no code. But it sees what the parent's GRO has merged, and a driver-mode program on the underlay cannot redirect to it.
So the program runs on the parent. It removes the tag first and inserts one last, which leaves every offset between unchanged. A NIC that strips tags hides them, so the node turns that off.

**One table** maps the receiving device and VLAN to underlay, uplink or ignored. It replaces the list of the uplink's members, and a backup member is simply ignored.
It costs a hash lookup for each packet, which has not been measured on an idle machine.

With the 200 ms maintenance timer alone, a planned switch of the active member would have lost traffic that 0.6.0 carried. A thread now refreshes the table at each link notification.
A stopped process refreshes nothing, so a bond that fails over during a pause looks like a failed shard.

**Without `uplink.interface`,** attaching to whichever interface has the default route was rejected: that may be the management NIC during a BGP outage, and attaching resets many links.
The socket filter follows the route instead, and `check`, `status` and two counters show that workers send the packets.

**`check`** cannot try to attach, for the same reason. It has a table of the drivers' limits, from Linux 6.1's source. Only veth's entry has been run.

The development kernel has neither VLANs nor bonds. `DevicesTest` runs them on Debian's 6.1 under QEMU.
