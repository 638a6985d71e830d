#include "dashboard/dashboard.h"

#include <future>
#include <mutex>
#include <thread>

#include "absl/time/clock.h"
#include "dashboard/assets.h"
#include "dashboard/overview_builder.h"
#include "operations/recent_events.h"
#include "os/clock.h"

namespace shardnat::dashboard {
namespace {

using nlohmann::json;
using operations::OperatorClient;

constexpr Duration kSampleInterval = 1s;

// The queries run in parallel, because a silent node delays each by its timeout. Only the status
// involves etcd.
Sample TakeSample(OperatorClient& client) {
  Sample sample{.time = os::ReadClock(), .calendar_time = absl::Now()};
  const std::vector<std::string> shards = client.ListKnownNodes("shard-");
  auto tenants = std::async(std::launch::async, [&] { return CollectTenantUsage(client, shards); });
  auto events =
      std::async(std::launch::async, [&] { return GetRecentEvents(client, shards, SIZE_MAX); });
  sample.status = client.GetStatus();
  sample.tenants = tenants.get();
  sample.events = events.get().events;
  return sample;
}

// Queries the cluster on its own thread, so that no request waits for a node, and the load on the
// nodes is independent of the number of viewers.
class Sampler {
 public:
  explicit Sampler(OperatorClient& client) : client_(client) {
    UpdateOverview();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        std::this_thread::sleep_for(attempt_time_ + kSampleInterval - os::ReadClock());
        UpdateOverview();
      }
    });
  }

  absl::StatusOr<json> GetOverview() const {
    const std::lock_guard lock(mutex_);
    absl::StatusOr<json> overview = overview_;
    if (overview.ok()) (*overview)["sample_age_s"] = ToSeconds(os::ReadClock() - sample_time_);
    return overview;
  }

 private:
  void UpdateOverview() {
    attempt_time_ = os::ReadClock();
    absl::StatusOr<json> overview;
    try {
      overview = builder_.AddSample(TakeSample(client_));
    } catch (const json::exception& error) {
      overview = absl::InternalError(std::string("a node's reply is malformed: ") + error.what());
    }
    const std::lock_guard lock(mutex_);
    overview_ = std::move(overview);
    sample_time_ = attempt_time_;
  }

  OperatorClient& client_;
  OverviewBuilder builder_;
  Time attempt_time_;
  mutable std::mutex mutex_;
  absl::StatusOr<json> overview_;  // Guarded by mutex_.
  Time sample_time_;               // Guarded by mutex_.
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace

void AddDashboardHandlers(admin::Server& server, OperatorClient& client) {
  server.AddTextHandler("/", "text/html; charset=utf-8", [] { return std::string(kHtml); });
  server.AddTextHandler("/dashboard.css", "text/css", [] { return std::string(kStyleSheet); });
  server.AddTextHandler("/dashboard.js", "text/javascript", [] { return std::string(kScript); });
  server.AddQueryHandler("/overview", [sampler = std::make_shared<Sampler>(client)] {
    return sampler->GetOverview();
  });
}

}  // namespace shardnat::dashboard
