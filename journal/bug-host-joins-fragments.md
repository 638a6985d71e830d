# A host joined fragments of two tenants

**Found by** a model tester of the deployment guide.

**Symptom.** On a host with any conntrack rule, two tenants with one inside address sent fragments with one IP ID. The server got one
datagram with bytes of both.

**Cause.** Connection tracking reassembles at prerouting priority -400, by addresses, protocol and IP ID. The input device is no part of
that key, so the guide's routing tables came too late to separate the tenants.

**Fix.** `host.nft` marks every packet of a VM's two devices `notrack` at priority -450, and the kernel reassembles no untracked packet.
Another firewall on the host can no longer accept these packets by their state.

**Rejected.** A VRF for each VM is part of the reassembly key, but it needs a kernel module, and changes which device names firewall rules see.

**Test.** `test_host_with_conntrack_keeps_fragments_of_two_tenants_apart`. With the old rules the server got a mixed datagram.
