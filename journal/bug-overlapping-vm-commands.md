# Overlapping VM commands undid each other

**Found by** a model tester of the hosts.

| Symptom | Cause | Fix |
|---|---|---|
| Two moves left the VM accepted on two hosts, which took turns at its replies | Both issued the same move counter, and the latest datagram won | Shards, records and commands order equal counters by the host's endpoint. A move that sees that it has lost fails |
| A move and a detach both succeeded, and the VM kept sending | The move checked for a detach in one transaction and wrote in another | One conditional write, `CommitReplacement`, for a move, a rollback and a refresh |
| The rollback of a failed move undid a later move or detach | It attached the VM to its source with the current time as its counter | It supersedes only the failed attachment, with the VM's present state: it extends a detach to the failed counter, or issues the present attachment with that counter plus 1, if its host still has it |
| `vm refresh` without etcd revived a detached VM | A new `listen` raises the counter, above a detach that it could not read | That needs etcd now |
| A detach missed an unrecorded attachment on a silent host | It named only the last counter that it knew | While a host is silent, it ends every attachment from before the current second |
| `vm attach` gave a second VM an address that was in use on a silent host | It checked only the hosts' lists | It also checks that host's records |

A lock in etcd would be simpler, but a move must work without etcd, and a detach would wait 20 s for a failing move. Skipping the rollback after a later command is
not enough: the destination may return with the failed attachment, whose counter may be the greatest.

**Cost.** A rollback lists the hosts and reads etcd first, which takes up to 5 s each if they are silent. While a host is silent, `vm attach` reads all records.

**Tests.** `test_concurrent_moves_leave_one_host`, `test_detach_that_races_a_move_is_final`, `test_rollback_keeps_a_later_command`, `test_refresh_without_etcd_keeps_a_detach_from_a_host_with_a_new_listen`,
`test_detach_ends_an_unrecorded_attachment_on_a_silent_host`, `test_attach_refuses_the_address_of_a_vm_on_a_silent_host`, `VmDirectoryTest.GreaterEndpointWinsAmongEqualMoveCounters`.
