#include "dashboard/tenant_ranking.h"

#include <algorithm>
#include <tuple>

namespace shardnat::dashboard {

using nlohmann::json;

void TenantRanking::UpdateRefusals(const Sample& sample) {
  // Each replica has its own counts, so a sum also changes when a slice changes its owner.
  const bool are_sums_comparable = reporting_shards_ == sample.tenants.reporting_shards;
  reporting_shards_ = sample.tenants.reporting_shards;
  std::map<TenantId, Refusals> updated;
  for (const auto& [tenant, usage] : sample.tenants.tenants) {
    uint64_t count = 0;
    for (const auto& [reason, reason_count] : usage.refused) count += reason_count;
    if (count == 0) continue;
    Refusals& previous = refusals_[tenant];
    std::vector<std::string> reasons;
    for (const auto& [reason, reason_count] : usage.refused) {
      if (are_sums_comparable && reason_count > previous.counts_by_reason[reason]) {
        reasons.push_back(reason);
      }
    }
    updated[tenant] = {count, reasons.empty() ? previous.last_time : sample.time, usage.refused,
                       reasons.empty() ? previous.latest_reasons : reasons};
  }
  refusals_ = std::move(updated);
}

json TenantRanking::AddSample(const Sample& sample) {
  UpdateRefusals(sample);
  const auto& tenants = sample.tenants.tenants;
  std::vector<TenantId> refused;
  std::vector<TenantId> largest;
  for (const auto& [tenant, usage] : tenants) {
    if (refusals_.contains(tenant)) refused.push_back(tenant);
    if (usage.session_count > 0) largest.push_back(tenant);
  }
  std::ranges::stable_sort(refused, std::greater(), [this](TenantId tenant) {
    return std::tie(refusals_.at(tenant).last_time, refusals_.at(tenant).count);
  });
  std::ranges::stable_sort(largest, std::greater(),
                           [&](TenantId tenant) { return tenants.at(tenant).session_count; });
  std::vector<TenantId> listed = refused;
  listed.resize(std::min(listed.size(), kMaxRowCount));
  largest.resize(std::min(largest.size(), kMaxRowCount));
  for (const TenantId tenant : largest) {
    if (std::ranges::count(listed, tenant) == 0) listed.push_back(tenant);
  }

  json rows = json::array();
  size_t unlisted_count = refused.size();
  for (const TenantId tenant : listed) {
    const operations::TenantUsage& usage = tenants.at(tenant);
    const std::optional<uint64_t> cap = usage.settings.session_cap;
    json row = {{"id", tenant},
                {"session_count", usage.session_count},
                {"session_cap", cap ? json(*cap) : json()},
                {"refused", usage.refused},
                {"refusal_age_s", nullptr}};
    if (const auto entry = refusals_.find(tenant); entry != refusals_.end()) {
      --unlisted_count;
      if (const std::optional<Time> time = entry->second.last_time) {
        row["refusal_age_s"] = ToSeconds(sample.time - *time);
        row["latest_reasons"] = entry->second.latest_reasons;
      }
    }
    rows.push_back(std::move(row));
  }
  return {{"rows", std::move(rows)}, {"unlisted_refused_count", unlisted_count}};
}

}  // namespace shardnat::dashboard
