#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::router {

// The packet rates to which an overloaded worker asks hosts to limit flooding VMs. Dropping a flood
// in the worker is not enough, because reading a packet costs about half as much as forwarding it.
class VmRateLimits {
 public:
  enum class Pressure : uint8_t {
    kNone,     // The limits rise.
    kBacklog,  // They fall.
    kFlood,    // They fall faster, and every flooding VM gets one.
  };

  void CountPacket(VmId vm, bool is_flooding);
  void RecordPoll(Time now, Pressure pressure);

  bool HasLimits() const { return has_limits_; }
  // Returns packets/s, or 0 if there is no limit.
  uint32_t GetLimit(VmId vm) const;
  // Returns the VMs whose limits have changed since the last call.
  std::vector<VmId> TakeChangedVms() { return std::exchange(changed_vms_, {}); }

 private:
  struct Entry {
    uint32_t limit = 0;
    uint32_t packet_count = 0;  // In this interval.
  };

  uint32_t ComputeLimit(uint32_t previous_limit, double packet_rate) const;

  absl::btree_map<VmId, Entry> entries_;
  std::vector<VmId> changed_vms_;
  Time interval_start_;
  Pressure pressure_ = Pressure::kNone;  // The highest in this interval.
  bool has_limits_ = false;
};

}  // namespace shardnat::router
