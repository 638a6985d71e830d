# Replies went to a wrong MAC address

**Found by** model testers of devices and of real guests. An idle VM got no reply after it changed its address, or after a migration whose first frame was the hypervisor's RARP with another address.
A moved guest with `arp_ignore=2` never answered the gateway. A guest that returned to a former host was unreachable from its private network for 53 s.

**Cause.** The agent sent ARP requests only until any frame had shown an address, and kept that address across a detach. The requests come from 169.254.0.1, which is outside the guest's subnet.

**Fix.** A detach forgets the address. The agent asks at each maintenance while the address is unknown or new, and then at doubling intervals up to 5 s. It asks the known address first,
and only the first reply counts. A move carries the address along. Replies go on to the bridge until the interval is 5 s, so the bridge learns the VM's port.

**A wrong guess.** I first consumed every reply, because the bridge floods it. That flood is what tells the other hosts where a migrated VM is.

**Two regressions of the first fix,** found by a model tester of it. It sent an ARP probe to a silent VM with flows, which a guest that booted after a move took for a conflict, so that it had no address.
And every reply counted, so a guest's macvlan device took the replies of an idle connection.

**Rejected.** Learning only from frames with the VM's IP address: the RARP frame is usually right, and earlier. Probes for every VM: a guest that is acquiring its address takes one for a conflict (RFC 5227).

**Cost.** Two ARP requests and their replies for each `--tap` VM every 5 s.

**Open.** If the former host has lost the address, a guest that ignores ARP gets no reply until it sends. `test_server_reaches_a_quiet_moved_vm_whose_former_host_has_lost_its_tables` is expected to fail.
A macvlan device's frame also wins if it arrives before the carried address, which is a race and has no test.

**Tests.** `test_vm_frames.py`.
