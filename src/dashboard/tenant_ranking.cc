#include "dashboard/tenant_ranking.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace shardnat::dashboard {

using nlohmann::json;

void TenantRanking::UpdateRefusals(const Sample& sample) {
  for (const auto& [shard, report] : sample.tenants.refusals_by_shard) {
    // The refusals in a shard's first report can have any age.
    const auto [last_report, is_first_report] = last_reports_.try_emplace(shard);
    for (const auto& [tenant, counts] : report) {
      for (const auto& [reason, count] : counts) {
        const uint64_t increase = count - std::min(count, last_report->second[tenant][reason]);
        if (increase == 0) continue;
        Refusals& refusals = refusals_[tenant];
        refusals.count += increase;
        refusals.counts_by_reason[reason] += increase;
        if (is_first_report) continue;
        if (std::exchange(refusals.last_time, sample.time) != sample.time) {
          refusals.latest_reasons.clear();
        }
        refusals.latest_reasons.insert(reason);
      }
    }
    last_report->second = report;
  }
}

json TenantRanking::AddSample(const Sample& sample) {
  UpdateRefusals(sample);
  const auto& tenants = sample.tenants.tenants;
  std::vector<TenantId> refused;
  std::vector<TenantId> largest;
  refused.reserve(refusals_.size());
  for (const auto& [tenant, refusals] : refusals_) refused.push_back(tenant);
  for (const auto& [tenant, usage] : tenants) {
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
    json row = {{"id", tenant},
                {"session_count", 0},
                {"refused", json::object()},
                {"refusal_age_s", nullptr}};
    if (const auto usage = tenants.find(tenant); usage != tenants.end()) {
      const std::optional<uint64_t> cap = usage->second.settings.session_cap;
      row["session_count"] = usage->second.session_count;
      row["session_cap"] = cap ? json(*cap) : json();
    }
    if (const auto entry = refusals_.find(tenant); entry != refusals_.end()) {
      --unlisted_count;
      row["refused"] = entry->second.counts_by_reason;
      if (const std::optional<Time> time = entry->second.last_time) {
        row["refusal_age_s"] = ToSeconds(sample.time - *time);
        row["latest_reasons"] = entry->second.latest_reasons;
      }
    }
    rows.push_back(std::move(row));
  }
  return {{"rows", std::move(rows)}, {"unlisted_refused_count", unlisted_count}};
}

json RankTenantTraffic(const operations::ClusterStatus& status) {
  std::map<TenantId, std::pair<double, double>> rates;
  for (const operations::ShardStatus& shard : status.shards) {
    for (const json& tenant : shard.node.GetField<std::vector<json>>("busiest_tenants")) {
      auto& [outbound_rate, inbound_rate] = rates[tenant.at("id").get<TenantId>()];
      outbound_rate += tenant.at("outbound_bytes_per_s").get<double>();
      inbound_rate += tenant.at("inbound_bytes_per_s").get<double>();
    }
  }
  std::vector<std::pair<TenantId, std::pair<double, double>>> ranking(rates.begin(), rates.end());
  std::ranges::stable_sort(ranking, std::greater(), [](const auto& entry) {
    return entry.second.first + entry.second.second;
  });
  ranking.resize(std::min(ranking.size(), TenantRanking::kMaxRowCount));
  json rows = json::array();
  for (const auto& [tenant, rate] : ranking) {
    rows.push_back({{"id", tenant},
                    {"outbound_bytes_per_s", rate.first},
                    {"inbound_bytes_per_s", rate.second}});
  }
  return rows;
}

}  // namespace shardnat::dashboard
