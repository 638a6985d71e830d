#pragma once

// BPF programs include this.

#include <linux/bpf.h>

#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::tunnel {

// Calls `body(index)` for each index below `count`, until it returns false. The BPF verifier walks
// every iteration of an ordinary loop, but only the first few of this one.
template <typename Body>
static void RunBoundedLoop(uint16_t count, Body body) {
#ifdef __bpf__
  using Callback = int64_t (*)(uint32_t, void*);
  using Helper = int64_t (*)(uint32_t, Callback, void*, uint64_t);
  const Callback callback = [](uint32_t index, void* context) -> int64_t {
    // The verifier does not know that a bool from memory is 0 or 1.
    return HideValue((*static_cast<Body*>(context))(index) ? 0 : 1) & 1;
  };
  reinterpret_cast<Helper>(BPF_FUNC_loop)(count, callback, &body, 0);
#else
  for (uint32_t index = 0; index < count && body(index);) ++index;
#endif
}

}  // namespace shardnat::tunnel
