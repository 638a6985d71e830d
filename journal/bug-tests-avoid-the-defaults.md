# Tests avoided the default lease, or no longer outlasted it

**Found by** a model reviewer of the tests, after the default lease had grown from 10 s to 20 minutes. None of the repairs has shown a fault of the gateway.

| Test | Gap | Now |
|---|---|---|
| `scripts/audit` | It always set a lease of 2 s, and mostly one buddy for each shard | It runs the defaults. `--short-lease` gives the former runs |
| Three load tests whose shard never returns | They set a lease of 3 s, because the checker counted retained sessions as leftovers | They run the default, and 9 s longer |
| The loss of both replicas | It was tested only with one buddy and a short lease | `test_loss_of_two_machines_resets_only_the_slices_that_they_shared` |
| `test_shard_that_returns_and_crashes...`, `test_all_shards_restart_at_once`, `exhaustive_fault_visibility.py` | They waited 11 or 17 s for the end of the lease | The first sets 10 s, and the others have both leases |
| `test_stalled_machines...` | An invalid run waived its bound on lost packets, and stranded ones had none | Both must be 0 in every run |
| Three scenarios named `ReusedTupleKeeps...` | They survived the mutation of the lease | Their rule is now the revival of an ended session. All three fail with `reused_tuple_gets_another_port` |
| `peak-machine-losses.toml` | The manual's target for a first packet's wait was not in the file | It is. That workload was not run again |

## The load's checker

It now subtracts the sessions that a slice reports as retained, but only if a shard's fault lasts to the end of the run. So a lease that is not returned still fails every other workload.
That alone left 27 sessions in one test. The manual lets an idle timeout restart 10 s after a replica's loss, and the lease of 3 s had shortened that too. The checker now allows those 10 s, after such a fault only.
That would have excused every idle session in the three tests, so their last phase is longer. The audit's bound on a flow's charge likewise adds 10 s instead of the lease.

**Cost.** The three tests take 27 s more together.

## What remains

- An invalid run still waives the bounds on owner changes and duplicates in the test of stalled machines. On a machine with a load of over 100, two of five runs had a takeover, and exactly those were invalid.
- Most workloads have no bound on stranded packets. The count depends on the machine: the same crash stranded 1 to 3 packets in three runs, and 13 in one whose etcd took up to 550 ms for a takeover.
  I added no bound that I could not run.
