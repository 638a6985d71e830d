# What a new flow waits for once its slice has a buddy

**Problem.** After a machine's loss, the longest wait of a first packet ended 41 to 120 ms after the last slice had a buddy ([snapshot-arrays.md](snapshot-arrays.md)), and `large-shard.toml` refused flows as `overload`.
Temporary counters recorded each worker's time, queues and obstacles for every 10 ms. All runs shared their machine with compilers, so the figures are leads.

| Cause | Evidence, in a copy of `peak-machine-losses.toml` with 4 shards | Change |
|---|---|---|
| A worker that receives snapshots has iterations of 4 ms, and took 32 first packets in each: 8,000 a second | Their queue grew to 30 ms, and one loss refused 353 | While a backlog lasts, it gets half as much time as the rest of the iteration, up to 2 ms; an eighth if other input waits |
| A slice retried 8 or 64 waiting packets in a poll | By reading, and a unit test | Twice as many as have joined its backlog |
| A new owner's first grant took two round trips to the ledger and a barrier at each end, all after the buddy had come | 25 ms, when one of the peers had such iterations | The first round trip and the barriers overlap the search for a buddy |
| A new ledger waited for every slice | Taken-over slices had their buddies up to 80 ms apart | It serves waiting flows from the quota that the silent slices cannot hold |

The time share is the driver's, because only it can read a clock. A larger fixed batch would lengthen a starved worker's iterations ([iteration-budget.md](iteration-budget.md)).
A batch with only borrowed credits takes no time, so it gets no repetition.

The pace of twice the arrivals stays. It does not lengthen the longest wait, and it makes the tenants' turns serve the oldest packets first.

## Measurements

The earlier exchange alone, in the simulator: 8 shards, 340 tenants, a crash, and the longest wait in ms.

| Delay of one hop | Without caps | With caps, before | After |
|---|---|---|---|
| 1 ms | 94 | 107 | 100 |
| 5 ms | 108 | 169 | 148 |

On real processes at peak, one invalid run each of five losses, the median slice of a loss had its longest wait after 155 to 177 ms before that change, and 146 to 170 after it. That is within the noise.
The worst slice had 154 to 185 ms in seven of the ten losses. The other three had 264 to 368 ms. Two of them coincide with a generator that waited 240 and 365 ms for a CPU, and the third was not examined.

The other changes were not timed alone. With them and admission during a snapshot, one run of `large-shard.toml` on 13 CPUs refused nothing, and its longest wait was 243 ms.
A second run refused nothing either, but waited 516 ms, with a stall of 498 ms and generators that were 2.6 s late; it was not traced. Two runs with under half the sessions had 218 and 261 ms.

`test_overload.py` had two copies again after 3.4 s in one run, and after over 6 s in two on a busier machine. Two runs of a build without these changes took 2.4 s, and the builds also differ otherwise.
The time share may take turns from a starved worker's snapshots. One batch for any iteration over 20 ms would rule that out, and was not measured.

## What remains

- **The log's initial window.** A new owner has 128 uncommitted entries at most, and the window doubles with each round trip to a buddy that is busy with its snapshot.
  That added 13 ms in a loss at peak, and stopped admission for 20 ms in `large-shard.toml`. A larger window lets a slow buddy commit flows too late ([admission-credits.md](admission-credits.md#full-tables)).
- **The worker's one queue.** In `large-shard.toml` the routers' copies kept it full for 80 ms after the takeover, and the first grants waited behind them. The worker then admitted about 100,000 flows/s, with all of its CPU.
- **One round trip for the grant.** A new owner could inherit its unused quota through the log. That needs a new record, and a commit before each return of quota.
- **Caps below the ports of the silent slices** still wait for the last slice, or for 200 ms.
