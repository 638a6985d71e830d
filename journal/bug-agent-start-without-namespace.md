# One VM's missing namespace kept an agent from starting

**Found by** a model tester of the hosts.

**Symptom.** After the namespace of one `[[vms]]` entry had gone, the agent refused to restart, and all its VMs lost their egress.

**Cause.** A start required the device of every configured VM, as a reload requires that of a changed entry. So did the checks before it.

**Fix.** Neither does. The agent logs `vm_device_failed` and lists the VM as `no_device`. The first attempt changed only the agent, and the checks still refused.

**Cost.** `host check` no longer finds a mistyped namespace. A reload still does.

**Test.** `test_agent_starts_without_the_namespace_of_a_configured_vm`.
