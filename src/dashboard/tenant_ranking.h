#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "dashboard/sample.h"

namespace shardnat::dashboard {

// Selects the tenants that the page shows.
class TenantRanking {
 public:
  static constexpr size_t kMaxRowCount = 10;  // Of the refused tenants, and of the largest.

  // Returns "rows" and "unlisted_refused_count". The most recently refused tenants come first, then
  // those of the largest that are not among them. A row's "refusal_age_s" is null until a refusal
  // has happened between two samples. "latest_reasons" are those whose counts rose then. "refused"
  // never falls, although a shard forgets its counts with a replica. A tenant that no shard reports
  // has no "session_cap".
  nlohmann::json AddSample(const Sample& sample);

 private:
  struct Refusals {
    uint64_t count = 0;
    std::optional<Time> last_time;
    CounterMap counts_by_reason;
    std::set<std::string> latest_reasons;
  };

  void UpdateRefusals(const Sample& sample);

  std::map<TenantId, Refusals> refusals_;  // Only of the tenants that have some.
  std::map<std::string, std::map<TenantId, CounterMap>> last_reports_;  // By shard.
};

// The tenants with the most bytes in the last seconds. Each shard reports only its busiest, so the
// rates are lower bounds.
nlohmann::json RankTenantTraffic(const operations::ClusterStatus& status);

}  // namespace shardnat::dashboard
