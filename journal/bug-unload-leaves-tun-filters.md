# `host unload` left the filters of TUN devices

**Found by** a model tester of the operator's procedures. After the documented downgrade to 0.6.0 no VM had egress.

**Cause.** `host unload` removed only the ingress filters of the host's namespace. Each TUN device still redirected its packets into its veth pair, whose other end no longer confined them.

**Fix.** It first deletes the pairs, and the filters on the TUN devices of the configured and saved VMs.

**Test.** `test_vm_devices.py::test_unload_gives_a_tun_device_back`.
