#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace shardnat::server {

// When to ask a VM for its MAC address. An idle VM announces no change, and the first frame on a
// device, such as a hypervisor's RARP, may not have the address that the VM uses.
class ArpSchedule {
 public:
  static constexpr Duration kMinInterval = 100ms;
  static constexpr Duration kMaxInterval = 5s;

  // Returns whether a request is due. `mac_address` is the learned one, or 0.
  bool TakeRequest(Time now, uint64_t mac_address) {
    const bool is_same = mac_address != 0 && mac_address == mac_address_;
    if (is_same && now < request_time_ + interval_) return false;
    interval_ = is_same ? std::min(2 * interval_, kMaxInterval) : kMinInterval;
    mac_address_ = mac_address;
    request_time_ = now;
    return true;
  }
  // Whether the address has been the same for several requests.
  bool IsStable() const { return interval_ == kMaxInterval; }

 private:
  uint64_t mac_address_ = 0;
  Time request_time_;
  Duration interval_ = kMinInterval;
};

}  // namespace shardnat::server
