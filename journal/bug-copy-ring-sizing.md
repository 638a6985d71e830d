# The manual gave no sizing rule for a router's copies

**Found by** a model tester of the core. 0.5.0 behaves the same.

**Symptom.** With a ring of 8 MiB at 1.17 Gbit/s, 11 of 11 pauses of a shard lost established pings. That ring holds as many milliseconds as the default at 10 Gbit/s, a rate that the manual named.
With the default ring, 24 faults at up to 1.6 Gbit/s lost none.

**Cause.** XDP answers probes for a heartbeat timeout after its worker stops, so the replay of a pause starts after about 75 ms, and not after 7 ms as for a machine's loss.

**Fix.** The manual and the setting's comment now require 100 ms of traffic, and name the counter of overflows. The default is unchanged: it holds 260 ms of a router that is sized as `docs/capacity.md` says.
A larger one would cost every router memory, and [block a CPU at its start](bug-table-creation-blocks-a-cpu.md) for longer. No code changed, so there is no test.
