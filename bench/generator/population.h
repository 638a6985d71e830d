#pragma once

// The hosts, VMs, servers and flows of the benchmark. bench/comparison/addresses.py has the same
// prefixes.

#include <cmath>
#include <cstdint>

#include "base/address.h"
#include "packet/flow_key.h"

namespace shardnat::bench {

inline constexpr Ipv4Prefix kHostPrefix = {Ipv4Address::FromOctets(10, 64, 0, 0), 16};
inline constexpr Ipv4Prefix kVmPrefix = {Ipv4Address::FromOctets(172, 16, 0, 0), 12};
inline constexpr Ipv4Prefix kPublicPrefix = {Ipv4Address::FromOctets(198, 18, 0, 0), 16};
inline constexpr Ipv4Prefix kServerPrefix = {Ipv4Address::FromOctets(198, 19, 0, 0), 16};
inline constexpr uint32_t kVmsPerHost = 20;
inline constexpr uint32_t kVmAddressesPerHost = 32;
inline constexpr uint32_t kTenantCount = 340;
inline constexpr uint32_t kMaxLaneCount = 16;
inline constexpr uint8_t kServerBitsPerLane = 12;

constexpr uint32_t GetHostIndex(uint32_t vm_index) { return vm_index / kVmsPerHost; }
constexpr Ipv4Address GetHostAddress(uint32_t host_index) {
  return {kHostPrefix.base.value + 1 + host_index};
}
constexpr Ipv4Address GetVmAddress(uint32_t vm_index) {
  return {kVmPrefix.base.value + GetHostIndex(vm_index) * kVmAddressesPerHost + 1 +
          vm_index % kVmsPerHost};
}
constexpr Ipv4Prefix GetServerPrefix(uint32_t lane) {
  return {{kServerPrefix.base.value + (lane << kServerBitsPerLane)}, 32 - kServerBitsPerLane};
}

// Maps uniform 32-bit values to ranks in [0, count) by the continuous form of Zipf's law with
// exponent 1.
class ZipfDistribution {
 public:
  explicit ZipfDistribution(uint32_t count) : scale_(std::log(count + 1.0) / 0x1p32) {}
  uint32_t GetRank(uint32_t uniform) const {
    return static_cast<uint32_t>(std::exp(uniform * scale_)) - 1;
  }

 private:
  double scale_;
};

struct Flow {
  uint32_t id = 0;
  uint32_t vm_index = 0;
  packet::Protocol protocol = packet::Protocol::kTcp;
  Endpoint inside;
  Endpoint remote;
};

// A flow is a function of its id, so both ends can verify a packet without sharing state. A lane is
// one generator thread. It has the hosts and flows whose index is congruent to its own.
class Population {
 public:
  // `host_count` must be a multiple of `lane_count`.
  Population(uint32_t lane_count, uint32_t host_count);

  uint32_t GetLaneCount() const { return lane_count_; }
  uint32_t GetHostCount() const { return host_count_; }
  Flow GetFlow(uint32_t id) const;

 private:
  uint32_t lane_count_;
  uint32_t host_count_;
  ZipfDistribution vms_;
  ZipfDistribution servers_;
};

}  // namespace shardnat::bench
