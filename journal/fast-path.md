# The shard's fast path

`fastpath/translator.h` is compiled for BPF and natively. The worker and the simulator run the native build on the same tables, and
`equivalence_test.cc` compares both builds' output and table contents.

## A table of its own

The worker's session table stays the truth, and `slice::FastTable` mirrors what a packet needs into mapped memory.

| Option | Verdict |
|---|---|
| The worker's own table in the BPF array | One copy, but every field of the log, quotas and timers would have a concurrent reader, and a snapshot could not be built beside the live table |
| A BPF hash map | A system call for each change |
| Arrays that the worker writes with plain stores, and one index | Chosen |

- An index entry only suggests a session. The reader compares keys, and checks the entry's version before and after its copy.
- Sessions carry their table's generation. A snapshot arrives under a new one, and one store switches the slice to it.
- A move changes one VM entry, not each session.

The first concurrency test passed with the second version check removed: its flows had different VMs, so another comparison caught the
torn reads. It fails without the check now that its flows share a tenant and an address.

## A ring buffer to the worker

Packets and events reach a worker through one BPF ring buffer, not AF_XDP. That keeps a FIN's event in order with the packets around it,
carries the arrival time, and needs no socket for each receive queue. It costs a copy, for first packets only.

After a FIN or RST the program reports every segment of that session until the worker has caught up, so that a later segment can cancel a
closed timeout. If the ring overflows, the worker treats every TCP state as unknown, as after a takeover.

## The buddy's activity

The owner pulls it in pages, so the buddy keeps no state for the exchange and a lost page is just requested again. A session expires only
after a complete cycle covers its deadline. A new buddy, or a new table on the same buddy, extends all deadlines as a takeover does.

## Verifiers differ

The development kernel accepted programs that Linux 6.1 refused, so `scripts/test-debian-kernel` runs the kernel tests under Debian's
kernel in QEMU.

- 6.1 forgets the bounds of an index that was spilled to the stack. Indexes are masked where they are used.
- A loop needs a constant bound and an integer counter. A range-based `for` compares pointers, which a third kernel refused.
- The verdict is in a per-CPU map, because the stack has 512 bytes.
- The verifier checks inlined code once for each path to it, and a loop once for each iteration. On 6.1 the shard's program took 671,000 of the
  1,000,000 instructions allowed. Three global functions and `bpf_loop` brought that to 213,000. The probe's function is called from the top level,
  because 6.1 adds up the stacks of nested calls. Tail calls would not do: the kernel empties their map when the process dies.
