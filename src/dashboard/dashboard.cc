#include "dashboard/dashboard.h"

#include <future>
#include <mutex>
#include <thread>

#include "absl/time/clock.h"
#include "base/status.h"
#include "dashboard/assets.h"
#include "dashboard/overview_builder.h"
#include "operations/operator_client.h"
#include "operations/recent_events.h"
#include "os/clock.h"
#include "os/file.h"

namespace shardnat::dashboard {
namespace {

using nlohmann::json;
using operations::OperatorClient;

constexpr Duration kSampleInterval = 1s;
constexpr size_t kMaxConfigSize = 64 << 20;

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
  explicit Sampler(std::filesystem::path state_directory)
      : state_directory_(std::move(state_directory)) {}

  absl::Status Start() {
    RETURN_IF_ERROR(UpdateClient());
    UpdateOverview();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        std::this_thread::sleep_for(attempt_time_ + kSampleInterval - os::ReadClock());
        UpdateOverview();
      }
    });
    return absl::OkStatus();
  }

  absl::StatusOr<json> GetOverview() const {
    const std::lock_guard lock(mutex_);
    absl::StatusOr<json> overview = overview_;
    if (overview.ok()) (*overview)["sample_age_s"] = ToSeconds(os::ReadClock() - sample_time_);
    return overview;
  }

 private:
  // Opens a new client if operator.toml has changed.
  absl::Status UpdateClient() {
    // Open() explains why the file cannot be read.
    const absl::StatusOr<std::string> text =
        os::ReadFile(operations::GetOperatorConfigPath(state_directory_), kMaxConfigSize);
    if (text.ok() && text == config_text_) return absl::OkStatus();
    ASSIGN_OR_RETURN(client_, OperatorClient::Open(state_directory_));
    config_text_ = text;
    return absl::OkStatus();
  }

  void UpdateOverview() {
    attempt_time_ = os::ReadClock();
    absl::StatusOr<json> overview;
    try {
      const absl::Status status = UpdateClient();
      overview = status.ok() ? absl::StatusOr<json>(builder_.AddSample(TakeSample(*client_)))
                             : absl::StatusOr<json>(status);
    } catch (const json::exception& error) {
      overview = absl::InternalError(std::string("a node's reply is malformed: ") + error.what());
    }
    const std::lock_guard lock(mutex_);
    overview_ = std::move(overview);
    sample_time_ = attempt_time_;
  }

  const std::filesystem::path state_directory_;
  absl::StatusOr<std::string> config_text_;  // From which `client_` was opened.
  std::unique_ptr<OperatorClient> client_;
  OverviewBuilder builder_;
  Time attempt_time_;
  mutable std::mutex mutex_;
  absl::StatusOr<json> overview_;  // Guarded by mutex_.
  Time sample_time_;               // Guarded by mutex_.
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace

absl::Status AddDashboardHandlers(admin::Server& server,
                                  const std::filesystem::path& state_directory) {
  const auto sampler = std::make_shared<Sampler>(state_directory);
  RETURN_IF_ERROR(sampler->Start());
  server.AddTextHandler("/", "text/html; charset=utf-8", [] { return std::string(kHtml); });
  server.AddTextHandler("/dashboard.css", "text/css", [] { return std::string(kStyleSheet); });
  server.AddTextHandler("/dashboard.js", "text/javascript", [] { return std::string(kScript); });
  server.AddQueryHandler("/overview", [sampler] { return sampler->GetOverview(); });
  return absl::OkStatus();
}

}  // namespace shardnat::dashboard
