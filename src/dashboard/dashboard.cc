#include "dashboard/dashboard.h"

#include <algorithm>
#include <future>
#include <mutex>

#include "dashboard/assets.h"
#include "operations/recent_events.h"
#include "operations/tenants.h"

namespace shardnat::dashboard {
namespace {

using nlohmann::json;
using operations::OperatorClient;

constexpr size_t kRowCount = 10;
constexpr Duration kCacheLifetime = 500ms;

json GetTopTenants(OperatorClient& client) {
  std::vector<json> rows;
  for (const auto& [tenant, usage] :
       ListTenants(client).value_or(operations::TenantList{}).tenants) {
    rows.push_back(
        {{"id", tenant},
         {"session_count", usage.session_count},
         {"session_cap", usage.settings.session_cap ? json(*usage.settings.session_cap) : json()},
         {"refused", usage.refused}});
  }
  std::ranges::stable_sort(rows, std::greater(),
                           [](const json& row) { return row["session_count"].get<uint64_t>(); });
  rows.resize(std::min(rows.size(), kRowCount));
  return rows;
}

// Newest first.
json GetOwnerChanges(OperatorClient& client) {
  std::vector<json> events = GetRecentEvents(client, client.ListNodes("shard-"), SIZE_MAX).events;
  std::erase_if(events, [](const json& event) {
    const json& name = event["name"];
    return name != "takeover" && name != "handoff" && name != "slice_reset";
  });
  std::ranges::reverse(events);
  events.resize(std::min(events.size(), kRowCount));
  return events;
}

// Keeps the load on the nodes independent of the number of viewers.
class OverviewCache {
 public:
  explicit OverviewCache(OperatorClient& client) : client_(client) {}

  json GetOverview() {
    const std::lock_guard lock(mutex_);
    if (const Time sample_time = Time::clock::now(); sample_time >= expiry_time_) {
      // In parallel, because a silent node delays each query by its timeout.
      auto tenants = std::async(std::launch::async, GetTopTenants, std::ref(client_));
      auto changes = std::async(std::launch::async, GetOwnerChanges, std::ref(client_));
      overview_ = ToJson(client_.GetStatus());
      overview_["sample_time_s"] = ToSeconds(sample_time.time_since_epoch());
      for (json& router : overview_["routers"]) router.erase("routes");
      overview_["tenants"] = tenants.get();
      overview_["owner_changes"] = changes.get();
      expiry_time_ = Time::clock::now() + kCacheLifetime;
    }
    return overview_;
  }

 private:
  OperatorClient& client_;
  std::mutex mutex_;
  json overview_;
  Time expiry_time_{};
};

}  // namespace

void AddDashboardHandlers(admin::Server& server, OperatorClient& client) {
  server.AddTextHandler("/", "text/html; charset=utf-8", [] { return std::string(kHtml); });
  server.AddTextHandler("/dashboard.css", "text/css", [] { return std::string(kStyleSheet); });
  server.AddTextHandler("/dashboard.js", "text/javascript", [] { return std::string(kScript); });
  server.AddQueryHandler(
      "/overview", [cache = std::make_shared<OverviewCache>(client)]() -> absl::StatusOr<json> {
        return cache->GetOverview();
      });
}

}  // namespace shardnat::dashboard
