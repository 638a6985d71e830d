#include "base/outage_history.h"

#include <algorithm>

namespace shardnat {
namespace {

constexpr Duration kMaxGapWithinOutage = 1s;
constexpr size_t kMaxOutageCount = 32;

}  // namespace

void OutageHistory::RecordOutage(Time time) {
  if (!outages_.empty() && time <= outages_.front().end + kMaxGapWithinOutage) {
    outages_.front().end = std::max(outages_.front().end, time);
    return;
  }
  if (outages_.size() == kMaxOutageCount) outages_.pop_back();
  outages_.push_front({time, time});
}

Duration OutageHistory::GetDelay(Time packet_time) const {
  Duration total_length{};
  for (const Outage& outage : outages_) {
    if (outage.end <= packet_time) break;
    total_length += outage.end - outage.start;
  }
  if (total_length == 0s) return 0s;
  return std::min(2 * total_length, outages_.front().end - packet_time);
}

}  // namespace shardnat
