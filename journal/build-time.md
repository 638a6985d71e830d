# The cost of a build

**Problem.** A full build of 0.6.0 took 77 CPU-minutes. The median object included 505 headers, and an edit of `tunnel/format.h` rebuilt half of everything.
A file with nothing but the scenarios' header took 9.0 s.

| Option | Measured |
|---|---|
| A precompiled header of third-party libraries | 24.4 s to 20.8 s for four files |
| One unit for a directory | `src/nat` 60.8 s to 11.8 s, `src/shard` 89.9 s to 24.3 s, `src/host` 35.5 s to 10.8 s |
| A precompiled `scenario.h` | 40.7 s to 18.1 s for three files |

**Chosen:** unity batches of up to 12 files on average, and the precompiled header for scenarios, where 27 files define `kSlice` and one file is edited at a time. Elsewhere about 20 names had to change.
CMake's own batches regroup when a file is added and include by absolute path, so `cmake/unity.cmake` assigns files by a hash of their names.

A full build without a cache then took **38 CPU-minutes**, with four more benchmark programs. All 32 vCPUs were busy with other builds, and the 77 were measured at another time, so the ratio is rough. The goal was 30.
A second checkout of one commit found 147 of 214 objects in ccache and needed 8.7 CPU-minutes. I had expected hits for all: the 67 misses equal the scenarios and their precompiled header.

A batch hides a missing include. clang-tidy finds those, because it gets a command for each file by itself. It also cannot read GCC's precompiled header.
