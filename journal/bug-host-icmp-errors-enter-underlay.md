# A host's ICMP errors carried tenants' payloads into the underlay

**Found by** a model tester of the deployment guide.

**Symptom.** A VM with the address of an etcd machine sent a datagram with TTL 1, and that machine got an error that quoted the payload.
A guest with an MTU of 1,500 lost its large packets and got no error.

**Cause.** The guide's routing rules select by input device. An error that the host generates has none, so it follows the main table.

**Fix.** `host.nft` marks VMs' packets, `net.ipv4.fwmark_reflect` copies the mark to every error about them, and the output chain drops
those. The route to the agent's device has a locked MTU of 65,520, so the host forwards an oversize packet, and the agent, which already
answered oversize segments, sends the error. A VM's `traceroute` shows no first hop, as before.

**What failed.** The first plan routed each error back to its VM by a mark equal to the input device's index. nftables 1.0.6 refuses
`meta mark set iif` and `iifgroup`. A map from names to marks would be emptied by each reload of the ruleset.

**Tests.** `test_host_sends_no_icmp_error_into_the_underlay` and `test_guest_with_a_large_mtu_learns_the_path_mtu`. Both fail with the old rules.
