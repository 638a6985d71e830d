# The guide's steps for a VM failed at scale, after a migration, and under systemd-networkd

**Found by** a model trial of 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| VMs N and N + 1,000 on one host broke each other's routes | Tables 1000 + N and 2000 + N | Tables 1,000,000 + 2N and the next, clear of those that running VMs have | `test_vms_whose_numbers_differ_by_1000_have_their_own_tables` |
| An idle VM stalled after a migration | Its ARP entry named the old TAP device's random MAC address | One fixed address on every TAP device | `test_vm_sends_at_once_after_a_migration` |
| A restart of systemd-networkd deletes the rules | It removes rules that it did not create | `protocol kernel`, which it spares | None |

The first two tests run the guide's own block, and fail with the old numbers and without the address.
The third was not reproduced: in three runs in a Debian 12 container, systemd-networkd deleted no rule at all, so the test could not fail and was removed.
The fix follows systemd's own reports of this behavior.
