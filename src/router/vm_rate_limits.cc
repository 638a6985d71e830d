#include "router/vm_rate_limits.h"

#include <algorithm>

namespace shardnat::router {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr double kMinPacketRate = 1'000;
constexpr double kIncreaseFactor = 1.1;
constexpr double kBacklogFactor = 0.8;
constexpr double kFloodFactor = 0.5;
// A limit is removed when its VM uses less than this fraction of it.
constexpr double kMinUtilization = 0.25;

}  // namespace

void VmRateLimits::CountPacket(VmId vm, bool is_flooding) {
  const auto entry = is_flooding ? entries_.try_emplace(vm).first : entries_.find(vm);
  if (entry != entries_.end()) ++entry->second.packet_count;
}

void VmRateLimits::RecordPoll(Time now, Pressure pressure) {
  pressure_ = std::max(pressure_, pressure);
  if (now < interval_start_ + kUpdateInterval) return;
  const double interval_s = ToSeconds(now - std::exchange(interval_start_, now));
  for (auto& [vm, entry] : entries_) {
    const uint32_t limit = ComputeLimit(entry.limit, entry.packet_count / interval_s);
    if (limit != entry.limit) changed_vms_.push_back(vm);
    entry = {limit};
  }
  absl::erase_if(entries_, [](const auto& entry) { return entry.second.limit == 0; });
  has_limits_ = !entries_.empty();
  pressure_ = Pressure::kNone;
}

uint32_t VmRateLimits::GetLimit(VmId vm) const {
  const auto entry = entries_.find(vm);
  return entry == entries_.end() ? 0 : entry->second.limit;
}

uint32_t VmRateLimits::ComputeLimit(uint32_t previous_limit, double packet_rate) const {
  if (previous_limit == 0) {
    const double limit = packet_rate * kFloodFactor;
    return pressure_ == Pressure::kFlood && limit >= kMinPacketRate ? static_cast<uint32_t>(limit)
                                                                    : 0;
  }
  if (pressure_ == Pressure::kNone) {
    if (packet_rate < kMinUtilization * previous_limit) return 0;
    return static_cast<uint32_t>(previous_limit * kIncreaseFactor);
  }
  const double factor = pressure_ == Pressure::kFlood ? kFloodFactor : kBacklogFactor;
  return static_cast<uint32_t>(std::max(kMinPacketRate, previous_limit * factor));
}

}  // namespace shardnat::router
