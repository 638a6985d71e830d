# A shard did not start on Linux 6.18.44

**Found by** the first benchmark of the single session table, on another machine. The XDP program loaded on Linux 6.1, 6.18.15 and 7.3.

**Symptom.** `BPF program is too large. Processed 1000001 insn`, with only 240 states.

**Wrong guess.** The index's search was inlined twice, and took 841,000 instructions on 6.1, so a slightly costlier verifier seemed enough to explain it.
As a BPF function of its own it takes 224,000. That change stays, but the program still failed. The 240 states should have shown it: the instructions were
spent in code without a branch, where the verifier never prunes.

**Cause.** Some kernels fork their state at `x & constant` if `x` is 0 or -1. `MatchTag` multiplies 15 bits by constants, which clang turns into an arithmetic shift and
such a mask, so each bucket had 2,048 paths. Debian's 6.19.14 and 7.0.13 reproduce it in QEMU.

**Fix.** The bit is hidden from the compiler, which then emits a multiplication.

**Not covered.** CI loads the programs on its own kernel and on Debian 12's, so a kernel between them can still differ.
