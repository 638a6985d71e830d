#include "server/usage_collector.h"

#include <algorithm>

#include "os/clock.h"

namespace shardnat::server {

std::vector<std::pair<usage::VmKey, usage::Counts>> UsageCollector::CollectCounts() {
  std::vector<std::vector<fastpath::VmUsage>> parts;
  for (int index = 0; index < worker_count_; ++index) {
    for (std::optional<size_t> cursor = 0; cursor;) {
      const auto take_part = [&](fastpath::VmWriter& vms) {
        parts.push_back(vms.TakeUsage(cursor));
      };
      if (!call_worker_(index, take_part).ok()) break;
    }
  }
  std::vector<std::pair<usage::VmKey, usage::Counts>> result;
  const Time now = os::ReadClock();
  const std::lock_guard lock(mutex_);
  parts.push_back(std::exchange(inherited_usage_, {}));
  for (const std::vector<fastpath::VmUsage>& part : parts) {
    for (const auto& [attachment, traffic] : part) {
      if (traffic.copied_bytes > 0) {
        statistics_.copied_bytes_by_host[ToString(attachment.host_address)] += traffic.copied_bytes;
      }
      const uint64_t outbound_bytes = copy_allowances_[attachment.host_address].GetBilledBytes(
          now, traffic.outbound_bytes, traffic.copied_bytes);
      const usage::Counts counts = {outbound_bytes, traffic.inbound_bytes, traffic.outbound_packets,
                                    traffic.inbound_packets};
      if (counts == usage::Counts()) continue;
      result.emplace_back(usage::VmKey{attachment.tenant, attachment.vm}, counts);
      statistics_.total += counts;
      recent_counts_[attachment.tenant] += counts;
    }
  }
  UpdateRates(now);
  return result;
}

void UsageCollector::UpdateRates(Time now) {
  constexpr Duration kMinRatePeriod = 3s;
  if (recent_start_time_ == kNever) {
    recent_start_time_ = now;
    recent_counts_.clear();  // They have accumulated over an unknown period.
  }
  if (now - recent_start_time_ < kMinRatePeriod) return;
  const double period_s = ToSeconds(now - std::exchange(recent_start_time_, now));
  std::vector<TenantRate>& rates = statistics_.busiest_tenants;
  rates.clear();
  statistics_.has_tenant_rates = true;
  for (const auto& [tenant, counts] : std::exchange(recent_counts_, {})) {
    rates.push_back({tenant, static_cast<double>(counts.outbound_bytes) / period_s,
                     static_cast<double>(counts.inbound_bytes) / period_s});
  }
  std::ranges::sort(rates, std::greater(), [](const TenantRate& rate) {
    return rate.outbound_bytes_per_second + rate.inbound_bytes_per_second;
  });
  rates.resize(std::min(rates.size(), kBusiestTenantCount));
}

UsageCollector::Statistics UsageCollector::GetStatistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

}  // namespace shardnat::server
