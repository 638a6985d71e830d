# Large packets vanished on an uplink with a small MTU

**Found by** a model tester of the deployment.

**Symptom.** With `underlay.mtu = 3000` and an uplink of 1,500, VMs' larger packets were lost with no ICMP error, and `status` was healthy.

**Cause.** A VM's MTU is `underlay.mtu` minus 100, and a shard sends its packets without looking at the uplink's MTU. Nothing compared the two.

**Fix.** `check` and a start refuse an uplink whose MTU is below the VMs', and a `listen` interface whose MTU is below `underlay.mtu`.
Fragmenting and answering in the shard would need the uplink's MTU in XDP, for packets that no server can receive whole.

**Cost.** A shard that ran with such a configuration no longer starts until `underlay.mtu` is lowered.

**Not covered.** An MTU that is lowered later, and a shard without `uplink.interface` that starts before it has a route.

**Test.** `test_check_refuses_missing_interfaces_small_mtus_and_long_socket_names`.
