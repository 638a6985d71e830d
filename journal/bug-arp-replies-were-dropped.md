# A VM's ARP replies were dropped, and a DHCP renewal was routed

**Found by** a model tester of devices. A lease could not be extended unless its server was in a local prefix, and address probes got no reply. A model's review found that a forwarding host routes a renewal for 169.254.0.1.

**Cause.** ARP passed only if its target was local. That of a reply is the server, or 0.0.0.0. The renewal was given to the host as its own unicast frame.

**Fix.** A reply passes if it is for the VM's own address, or answers a probe for a local one. DHCP for an unlisted address passes as a link-layer broadcast, which no router forwards.

**Rejected.** Passing a unicast renewal to any address: it would reach port 67 on the host's underlay address. Such a client rebinds by broadcast, which now succeeds.

**Tests.** `test_vm_frames.py`: `test_dhcp_server_outside_the_local_prefixes_reaches_its_client`, `test_neighbor_answers_an_address_probe` and `test_host_does_not_route_a_dhcp_renewal`.
