#include "nat/outage_history.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr Duration kMaxGapWithinOutage = 1s;
constexpr size_t kMaxOutageCount = 32;

}  // namespace

void OutageHistory::RecordLoss(Time time, Outages& outages) {
  if (time == Time::min()) return;
  if (!outages.empty() && time <= outages.front().end + kMaxGapWithinOutage) {
    outages.front().end = std::max(outages.front().end, time);
    return;
  }
  if (outages.size() == kMaxOutageCount) outages.pop_back();
  outages.push_front({time, time});
}

Time OutageHistory::GetIdleStart(Time packet_time, uint32_t router_hint) const {
  const Time idle_start = ComputeIdleStart(packet_time, common_outages_);
  const auto entry = router_outages_.find(router_hint);
  if (entry == router_outages_.end()) return idle_start;
  return std::max(idle_start, ComputeIdleStart(packet_time, entry->second));
}

Time OutageHistory::ComputeIdleStart(Time packet_time, const Outages& outages) {
  Duration total_length{};
  for (const Outage& outage : outages) {
    if (outage.end <= packet_time) break;
    total_length += outage.end - outage.start;
  }
  if (total_length == 0s) return packet_time;
  return std::min(packet_time + 2 * total_length, outages.front().end);
}

}  // namespace shardnat::nat
