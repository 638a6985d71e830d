# An agent with 2,000 TAP devices needed 100 s to start

**Found by** a model tester of the limits. 0.7.0 did too.

**Cause.** To check that a VM's device is not the underlay device, the agent called `getifaddrs()`, which lists every device, once for each VM.

**Fix.** It lists only the IPv4 addresses. In the tester's script, a restart with 2,000 VMs then took 2.0 s instead of 94 and 105 s, in one run on a busy machine.

**Test.** None shows the time, because tests do not assert speed.
