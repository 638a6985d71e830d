#pragma once

#include "base/rate_limiter.h"
#include "host/host_config.h"

namespace shardnat::host {

// Enforces the rates of VmLimits for one VM. First packets have a bucket of their own, so a flood
// of new flows spares the VM's others.
class VmLimiter {
 public:
  explicit VmLimiter(const VmLimits& limits)
      : packets_(limits.packet_rate),
        first_packets_(limits.first_packet_rate),
        answers_(limits.packet_rate) {}

  // Returns whether the VM may send a packet as `segment_count` packets, and if so charges them.
  bool AdmitPacket(Time now, bool is_first_packet, uint32_t segment_count) {
    if (!packets_.HasToken(now) || (is_first_packet && !first_packets_.TryTakeToken(now))) {
      return false;
    }
    packets_.TakeTokens(now, segment_count);
    return true;
  }

  // The agent's answers to queries have their own bucket, because the VM does not cause them.
  bool AdmitAnswer(Time now) { return answers_.TryTakeToken(now); }

 private:
  RateLimiter packets_;
  RateLimiter first_packets_;
  RateLimiter answers_;
};

}  // namespace shardnat::host
