#pragma once

#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::host {

// The time in which a VM gains one token of each of its rates. See VmLimits.
struct TokenIntervals {
  uint64_t packet_ns = 0;
  uint64_t first_packet_ns = 0;
};

// It holds one second of tokens. A large packet, or CPUs that race, can put it into debt. Zero
// bytes are a full bucket.
struct TokenBucket {
  static constexpr uint64_t kBurstNs = 1'000'000'000;

  bool HasToken(uint64_t now_ns, uint64_t interval_ns) const {
    return tunnel::LoadShared(full_time_ns) + interval_ns <= now_ns + kBurstNs;
  }
  void Charge(uint64_t now_ns, uint64_t cost_ns) {
    const uint64_t previous_ns = tunnel::LoadShared(full_time_ns);
    if (previous_ns >= now_ns ||
        __sync_val_compare_and_swap(&full_time_ns, previous_ns, now_ns + cost_ns) != previous_ns) {
      __sync_fetch_and_add(&full_time_ns, cost_ns);
    }
  }
  bool TryTakeToken(uint64_t now_ns, uint64_t interval_ns) {
    if (!HasToken(now_ns, interval_ns)) return false;
    Charge(now_ns, interval_ns);
    return true;
  }

  uint64_t full_time_ns;
};

// Enforces the rates of one VM, on any number of CPUs. First packets have a bucket of their own, so
// a flood of new flows spares the VM's others.
class VmLimiter {
 public:
  // Returns whether the VM may send a packet as `segment_count` packets, and if so charges them.
  bool AdmitPacket(const TokenIntervals& intervals, uint64_t now_ns, bool is_first_packet,
                   uint32_t segment_count) {
    if (!packets_.HasToken(now_ns, intervals.packet_ns) ||
        (is_first_packet && !first_packets_.TryTakeToken(now_ns, intervals.first_packet_ns))) {
      return false;
    }
    packets_.Charge(now_ns, intervals.packet_ns * segment_count);
    return true;
  }

  // The answers to shards' queries have their own bucket, because the VM does not cause them.
  bool AdmitAnswer(const TokenIntervals& intervals, uint64_t now_ns) {
    return answers_.TryTakeToken(now_ns, intervals.packet_ns);
  }

 private:
  TokenBucket packets_;
  TokenBucket first_packets_;
  TokenBucket answers_;
};

}  // namespace shardnat::host
