# `check` accepted settings with which a node cannot start

**Found by** a model tester of the operator's tools.

**Symptom.** `check` passed with a mistyped `uplink.interface`, or with an `admin.socket` whose name does not fit a socket address. The start then failed or aborted.

**Cause.** Only the start opened the interface and the socket.

**Fix.** The checks that `check` and `run` share now open the interface, and limit the socket's file name to 80 bytes.

**Not fixed.** `check` in an operator's shell cannot see the sandbox of the packaged unit, so it accepts a `flow_log.directory` that the unit may not write.

**Test.** `test_check_refuses_missing_interfaces_small_mtus_and_long_socket_names`.
