# Any local user could open a VM's device

**Found by** a model reviewer, by reading.

**Cause.** Linux demands `CAP_NET_ADMIN` to attach to a TUN device only if the device has an owner or a group. VMs' devices are persistent
and had neither, so while the agent was stopped a local user could read a VM's packets and send it others.

**Fix.** Whoever opens a device makes itself the owner, also of a device that an older release has created.

**Test.** `TunDeviceTest.DeviceHasAnOwner`. It reads the owner; the opening by another user was not tried.
