#pragma once

#include <algorithm>
#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::fastpath {

// A token bucket in one word that all CPUs share: `full_time_ns` is when it will be full again. It
// gains a token every `interval_ns`, and holds the tokens of `burst_ns`. CPUs that race can each
// take one token too many, which later packets pay back.
inline bool TryTakeToken(uint64_t& full_time_ns, uint64_t now_ns, uint64_t interval_ns,
                         uint64_t burst_ns) {
  const uint64_t previous_ns = tunnel::LoadShared(full_time_ns);
  if (previous_ns + interval_ns > now_ns + burst_ns) return false;
  if (previous_ns < now_ns) __sync_val_compare_and_swap(&full_time_ns, previous_ns, now_ns);
  __sync_fetch_and_add(&full_time_ns, interval_ns);
  return true;
}

// The part of `burst_ns` whose tokens are in such a bucket.
inline uint64_t GetFreeTimeNs(const uint64_t& full_time_ns, uint64_t now_ns, uint64_t burst_ns) {
  const uint64_t used_ns = std::max(tunnel::LoadShared(full_time_ns), now_ns) - now_ns;
  return burst_ns - std::min(used_ns, burst_ns);
}

}  // namespace shardnat::fastpath
