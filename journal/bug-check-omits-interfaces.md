# `check` accepted settings with which a node cannot start

**Found by** a model tester of the operator's tools.

**Symptom.** `check` passed with a mistyped `uplink.interface`, or with an `admin.socket` whose name does not fit a socket address. The start then failed or aborted.

**Cause.** Only the start opened the interface and the socket.

**Fix.** The checks that `check` and `run` share now open the interface, and limit the socket's file name to 80 bytes.

`check` in an operator's shell is outside the sandbox of the packaged unit, and accepted a `flow_log.directory` that the unit may not write. It now asks `systemctl show` for
the writable paths of the unit that runs the same file. It also refuses an `etcd.key_file` that does not belong to its certificate, if the key's mode is 0600.

It also refuses a file that `ProtectHome` hides or that the unit's user cannot read.

Run by root, it tests the directories' permissions as the unit's user too, and refuses a `ReadWritePaths` entry that does not exist. It does not test a
`StateDirectory` that another user owns, because systemd changes that owner at the start.

A later model tester found more: an `uplink.device` that exists and is no single-queue TUN device, an `admin.socket` that exists and is no socket or whose directory is missing,
a dangling symbolic link in `flow_log.directory`, and a damaged `used-prefix`. `check` now refuses them. A missing directory still passes below `/run`, `/var/lib`, `/var/log` and
`/var/cache`, even if no unit runs the file: it may be a copy of the file of a unit that creates the directory. So a typo there shows only at the start.

**Test.** `test_check_refuses_unusable_devices_and_paths`, `test_check_refuses_missing_interfaces_small_mtus_and_long_socket_names` and `test_check_of_units.py`, whose `systemctl` is a script.
