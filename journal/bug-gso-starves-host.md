# A socket with UDP_SEGMENT starved its host

A model tester of tenant isolation sent 700,000 datagrams a second with GSO, under a fifth of the VM's limit. Another tenant's VM on the
host lost 70% of its datagrams, and its TCP stalled.

**Cause.** Each device had 64 reads in an iteration. A read of the flooding device gave 64 packets, and one of the neighbor's gave one.

**Fix.** Each device has 256 packets, counted in segments. A read cannot be split, so its excess is a debt on the next iterations
(deficit round robin). The neighbor now loses nothing.

**Cost.** One TCP stream is read in batches of about 390 KB instead of 512 KB. Its effect on throughput was not measured.

Test: `TunBudgetTest`. Without the fix a device with GSO gets 14 times the packets.
