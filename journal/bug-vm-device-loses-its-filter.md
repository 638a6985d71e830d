# A VM's device lost its filter, and the VM reached its host

**Found by** model testers of devices and of outside systems. With an earlier tc filter on a `--tap` device, or after the deletion of its qdisc, the VM had no
egress and reached its host's underlay address, while `status` was healthy.

**Cause.** The agent installed its filter once, with priority 83, on whatever qdisc the device had.

**Fix.** The filter has priority 1, so the kernel itself refuses an earlier filter of another kind, also while no agent runs. A newer `bpf` filter of that priority
still comes first, so the agent adds its own again under a second handle and then deletes the former. `VmDeviceManager` checks each device that a netlink notification
names at its next maintenance (200 ms), and 128 devices in turn twice a second, because no notification comes from a container's namespace. It restores a TUN device's
veth pair and filters in the same way. If it cannot install the filter, it sets the device down and reports `vm_no_device`. An attach refuses a device that has an `ingress` qdisc,
or another kind of filter with priority 1. A repair deletes such a filter instead, because nobody waits for its answer. A start replaces the programs on detached devices too.

**Rejected.**

| Option | Why not |
|---|---|
| TCX, which needs no qdisc and precedes all filters | Linux 6.6 |
| XDP on the TAP device | The guest would lose segmentation offload |
| An `ingress` qdisc of our own, so that libvirt can replace it | libvirt deletes that qdisc at each change of a limit. The VM would be unconfined each time, and for good without an agent. A repair between libvirt's two commands would make the second fail |
| Our filter behind libvirt's policer | A conforming frame ends the processing with TC_ACT_OK |

**What remains.** A VM is unconfined from a deletion until the repair. libvirt's outbound limit cannot be used: it fails on an attached device, and prevents the attach otherwise.
In 0.7.0 it had no effect, because its filter came after ours. Only a hook behind tc can combine the two, such as an nftables `fwd` rule to a device with our program.
TCX programs of other tools are not detected.

**Cost.** Filters with priorities 2 to 82 no longer see the gateway's frames. A downgrade needs `host unload`, because 0.7.0 does not know the filter with priority 1.

**Tests.** `test_vm_devices.py`: `test_agent_confines_a_vm_again`, `test_filter_that_is_added_without_an_agent_gets_no_frame_first`,
`test_attach_that_cannot_be_confined_is_refused` and `test_agent_restores_the_path_of_a_tun_device`.
