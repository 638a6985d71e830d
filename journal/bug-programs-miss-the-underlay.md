# A host's programs missed the underlay's packets

**Found by** model testers of hosts, devices and outside systems. `status` was healthy in each case.

| What happened | Cause | Fix |
|---|---|---|
| With `ip rule from`, all VMs' packets left by a management interface | The route was looked up without a source | It is looked up from `listen` |
| With two uplinks, replies needed the agent's process | The lookup returns one next hop | The programs are on all next hops of the route |
| An earlier tc filter dropped all replies | It accepted the frames whose headers XDP had replaced | Our filter moves before it. If another kind has priority 1, XDP is detached, the agent's socket gets the replies, and `status` reports `host_underlay_bypassed` |
| After the address moved to a bridge, its port kept an old agent's programs and tables | Only the current interfaces were updated | A start takes over every interface with our programs. A former one loses them if it is a port of another device, or the parent of the current VLAN |

A route that leads through a VM's device is ignored, because the underlay's program would replace the one that confines the VM.

**Rejected.** Detaching from every former interface: XDP's changes reset many NICs, so a flapping route would keep its own link down. Priority 1 on the underlay: it would refuse other tools' filters
that do no harm. Deleting an earlier filter, as on a VM's device: the underlay is not ours.

**What remains.** Replies need the agent on an uplink that has never been a next hop, such as a backup route's.

**Tests.** `test_host_underlay.py`.
