# One VM with a bandwidth limit stopped the agent's packets to all others

**Found by** a model tester with real guests. A VM behind a slow root qdisc drew 1,000 ICMP errors a second. Another tenant's VM then got no error for 35 to 40 of 50 oversize datagrams.

**Cause.** The agent writes to all VMs through one packet socket, and a packet counts against its send buffer until it leaves the qdisc. 167 errors filled it.

**Fix.** The buffer has the kernel's maximum, so only each device's qdisc limits what waits there. A socket for each VM would need up to 16,384 more descriptors.

**Test.** `test_vm_frames.py::test_errors_for_a_shaped_vm_do_not_stop_those_for_another`.
