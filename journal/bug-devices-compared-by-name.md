# Devices were compared by name

**Found by** model testers of devices and of operations, and by a model's review. An unrelated attach cut a renamed device off. A second VM could take a device under an
alternative name. A deleted or recreated device looked healthy. A restart set a disabled device up.

**Cause.** The agent resolved the name at each attach, detach, reload and start, and at no other time.

**Fix.** A VM keeps the interface index that its name first led to, until the kernel reports that device's deletion. No two VMs get one index. `device_bindings` has the name under
which a device was bound, so a restart finds a renamed one, unless the configuration has changed. A VM without a device stays attached with its flow entries, because it may be
migrating, and takes the next TAP device of its name, as it did at a reload. The agent creates no TUN device by itself, because its namespace may be ending.
Only an attach sets up a device that already has our filter.

**Rejected.** Saving the index in `state_directory`: it means nothing after a reboot, whereas the pinned tables end with the devices.

**Tests.** `test_vm_devices.py`: `test_device_has_one_vm_under_any_name`, `test_deleted_device_fails_the_check_until_it_is_recreated` and
`test_restart_leaves_a_disabled_device_down_and_no_old_program`.
