# A worker's batch loop

**Problem.** A worker saturated at about 35,000 connections/s as owner and buddy, against a goal of 130,000. Each iteration polled every slice through every
timer, each packet waited for its cache misses in turn, and each connection sent two packets through the kernel's routes: its SYN and the ack of its close notice.

## What changed

`shard_benchmark` runs two workers on one thread, which gives a profile without the kernel. The shares are from its profiles on a busy machine.

| Change | Share before | After |
|---|---|---|
| A table's sessions by VM: a hash map instead of a B-tree, and prefetched | 21% | 2% |
| One entry for a VM's location, key and clock, and prefetched | 13% | 4%, without the rewrites below |
| A bucket's tags in one SSE2 comparison, and the bucket prefetched | 11% | 3% |
| Timers in a control step every 2 ms. Other iterations visit only the slices with input | 11% | Not separated |
| Saved records: rewrites spaced by the number of sessions, and one radix sort instead of three sorts | 13% | Not measured |
| SYNs and close acks through AF_PACKET | Not in this benchmark | |

The control step is the former iteration, unchanged, and any input other than packets, close notices and log messages starts one at once. That keeps the timing
of failovers. A deadline for each slice would save more with many slices, but needs every condition of the reconfigurer to become an event.

## Results

Three alternating runs on a 32-vCPU AMD EPYC VM. The baseline has the single table and the first row above, and lacks the others. They were not timed one by one.

| | Baseline | After | Ratio of medians |
|---|---|---|---|
| `one_worker`, connections/s | 34.3k, 46.8k, 37.1k | 65.6k, 50.1k, 55.3k | 1.49 |
| `four_workers`, connections/s of a shard | 123k, 102k, 118k | 133k, 108k, 117k | 1.00 |
| The same for each CPU-second of a worker | 36.4k, 29.6k, 34.7k | 41.8k, 39.2k, 41.8k | 1.20 |
| `shard_benchmark` at 130,000/s, for each CPU-second | 109k, 99k, 103k | 157k, 132k, 140k | 1.36 |
| The same at 5,000/s | 33k, 34k, 34k | 40k, 39k, 40k | 1.17 |

## The limit

- **The profile is flat.** No function has over 4.5%, and most of the top sixteen wait for memory. User space alone takes 7 us of the 7.7 us that the goal allows.
- **Closes halve the rate.** A worker opened 92,000 to 102,000 connections/s until the first notices arrived, 10 s later. Those come at the earlier, higher rate and go first,
  so the benchmark's 5 s may understate a steady state. A notice is mostly one message, which is authenticated, logged with its VM's location, saved on both replicas and acked.
- **Four workers were 69 to 80% busy**, so something else limited them. That was not traced.

[The budget of a connection](connection-budget.md) continues from here.

## What failed

- Huge pages for the heap gave about 12% in one local pair of runs. They were not adopted, because of their memory.
- The benchmark first derived each load from the last trial's rate, so one stall lowered all later trials. Six runs of one commit gave 16,500 to 38,500.
- **The control step made the overload test fail again**, in three of four runs on a busy machine. The worker wrote XDP's heartbeat after that step and the links' sends,
  and flushed 64 frames at once. See [the length of an iteration](iteration-budget.md#the-margin).
