#include "server/slice_exporter.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "os/clock.h"
#include "os/polling.h"

namespace shardnat::server {
namespace {

// Also restores routes that another program has removed.
constexpr Duration kRefreshInterval = 1s;
constexpr uint32_t kMaxMetric = 2'000'000'000;
// Added to the metrics of a shard that only translates, which keeps their order.
constexpr uint32_t kDemotion = kMaxMetric + 2;
// Worse than every demoted metric.
constexpr uint32_t kPartialBuddyMetric = 2 * kDemotion;

// The lowest metric wins: that of the latest record, and then the owner's.
uint32_t GetMetric(const wire::Announcement& announcement) {
  if (announcement.is_partial) return kPartialBuddyMetric;
  return kMaxMetric - 2 * std::min(announcement.generation, kMaxMetric / 2 - 1) -
         (announcement.role == wire::RouteRole::kOwner ? 1 : 0);
}

absl::Status DemoteRoutes(const io::RouteExporter& exporter) {
  return exporter.ChangeMetrics(
      [](uint32_t metric) { return metric < kDemotion ? metric + kDemotion : metric; });
}

// Any other route is that of the shard's next process.
absl::Status WithdrawDemotedRoutes(const io::RouteExporter& exporter) {
  return exporter.ChangeMetrics(
      [](uint32_t metric) { return metric < kDemotion ? std::optional(metric) : std::nullopt; });
}

// Returns after `lease`, or once a shutdown or the next process has removed the routes.
absl::Status KeepDemotedRoutes(const io::RouteExporter& exporter, Duration lease) {
  RETURN_IF_ERROR(DemoteRoutes(exporter));
  const absl::Status status = os::RetryWhileUnavailable(lease, kRefreshInterval / 4, [&] {
    bool has_route = false;
    RETURN_IF_ERROR(exporter.ChangeMetrics([&](uint32_t metric) {
      has_route |= metric >= kDemotion;
      return metric;
    }));
    return has_route ? absl::UnavailableError("a demoted route remains") : absl::OkStatus();
  });
  return status.ok() ? status : WithdrawDemotedRoutes(exporter);
}

// Keeps each withdrawn route at the worst metric of a running shard until its successors have
// reached the fabric. The former replica relays the slice's packets for as long.
class RouteRetention {
 public:
  explicit RouteRetention(Duration duration) : duration_(duration) {}

  // Adds the retained routes to the announced `metrics`, and returns the time of the next call.
  Time AddRetainedRoutes(Time now, std::map<Ipv4Prefix, uint32_t>& metrics) {
    std::erase_if(end_times_, [now](const auto& entry) { return entry.second <= now; });
    for (const auto& [prefix, metric] : metrics) end_times_[prefix] = kNever;
    Time deadline = kNever;
    for (auto& [prefix, end_time] : end_times_) {
      if (metrics.try_emplace(prefix, kMaxMetric + 1).second) {
        end_time = std::min(end_time, now + duration_);
      }
      deadline = std::min(deadline, end_time);
    }
    return deadline;
  }

 private:
  const Duration duration_;
  std::map<Ipv4Prefix, Time> end_times_;  // kNever for an announced route.
};

}  // namespace

absl::StatusOr<std::unique_ptr<SliceExporter>> SliceExporter::Start(
    const config::ShardConfig& config, bool keeps_routes, EventSink& events) {
  ASSIGN_OR_RETURN(io::RouteExporter exporter,
                   io::RouteExporter::Open("lo", config.bgp_kernel_table));
  if (!keeps_routes) RETURN_IF_ERROR(exporter.SetStaticRoutes({}));
  return std::unique_ptr<SliceExporter>(
      new SliceExporter(config, keeps_routes, std::move(exporter), events));
}

absl::StatusOr<RouteWatchdog> SliceExporter::StartWatchdog(const config::ShardConfig& config) {
  ASSIGN_OR_RETURN(const io::RouteExporter exporter,
                   io::RouteExporter::Open("lo", config.bgp_kernel_table));
  const Duration lease = config.core.replication.lease;
  return RouteWatchdog::Start(
      RouteWatchdog::Handlers{.handle_stall = [&] { return DemoteRoutes(exporter); },
                              .handle_expiry = [&] { return WithdrawDemotedRoutes(exporter); },
                              .handle_exit = [&] { return KeepDemotedRoutes(exporter, lease); },
                              .lease = lease});
}

SliceExporter::SliceExporter(const config::ShardConfig& config, bool keeps_routes,
                             io::RouteExporter exporter, EventSink& events)
    : addresses_(config.core.slice_addresses.value()),
      propagation_time_(config.core.replication.relay_period),
      exporter_(std::move(exporter)),
      events_(events),
      workers_(config.core.worker_count, {.is_known = !keeps_routes}),
      thread_([this](const std::stop_token& stop_token) { RunThread(stop_token); }) {}

void SliceExporter::SetAnnouncements(int worker_index,
                                     std::span<const wire::Announcement> announcements,
                                     std::optional<SliceId> first_slice) {
  const std::lock_guard lock(mutex_);
  const std::map<Ipv4Prefix, uint32_t> previous_metrics = ComputeMetrics();
  auto previous =
      std::exchange(workers_.at(worker_index), {.first_slice = first_slice}).announcements;
  for (wire::Announcement announcement : announcements) {
    // The metric has no room for the epoch, and a buddy starts each epoch with generation 0. An
    // owner announces generation 0 within its epoch to rank below its buddy.
    const wire::Announcement& last = previous[announcement.slice];
    const bool is_demoted = last.role == wire::RouteRole::kOwner &&
                            announcement.epoch == last.epoch &&
                            announcement.generation < last.generation;
    announcement.generation =
        std::max(announcement.generation, last.generation - (is_demoted ? 1 : 0));
    workers_[worker_index].announcements[announcement.slice] = announcement;
  }
  if (ComputeMetrics() != previous_metrics) export_time_ = kNever;
  has_change_ = true;
  change_.notify_one();
}

bool SliceExporter::HasPendingRoutes() {
  const std::lock_guard lock(mutex_);
  return export_time_ > os::ReadClock() - propagation_time_;
}

std::map<Ipv4Prefix, uint32_t> SliceExporter::ComputeMetrics() const {
  std::map<Ipv4Prefix, uint32_t> metrics;
  for (const auto& [announcements, first_slice, is_known] : workers_) {
    for (const auto& [slice, announcement] : announcements) {
      // Only a fallback, because no other route could outrank one that a dead process has left.
      metrics.try_emplace(addresses_.prefix, kMaxMetric);
      if (slice == first_slice) metrics[addresses_.prefix] = GetMetric(announcement);
      metrics[announcement.prefix] = GetMetric(announcement);
      for (const Ipv4Prefix prefix : announcement.added_prefixes) {
        metrics[prefix] = GetMetric(announcement);
      }
      metrics[{addresses_.GetEndpoint(slice).address}] = GetMetric(announcement);
    }
  }
  return metrics;
}

void SliceExporter::RunThread(const std::stop_token& stop_token) {
  absl::Status last_status;
  RouteRetention retention(propagation_time_);
  Duration wait_time = kRefreshInterval;
  for (bool is_stopping = false; !is_stopping;) {
    std::map<Ipv4Prefix, uint32_t> metrics;
    {
      std::unique_lock lock(mutex_);
      change_.wait_for(lock, stop_token, wait_time,
                       [this] { return std::exchange(has_change_, false); });
      is_stopping = stop_token.stop_requested();
      if (is_stopping && !must_withdraw_) return;
      if (!is_stopping && !std::ranges::all_of(workers_, &WorkerRoutes::is_known)) continue;
      if (!is_stopping) metrics = ComputeMetrics();
    }
    if (!is_stopping) {
      const Time now = os::ReadClock();
      wait_time = std::min(retention.AddRetainedRoutes(now, metrics), now + kRefreshInterval) - now;
    }
    const absl::Status status = exporter_.SetStaticRoutes(metrics);
    if (const std::lock_guard lock(mutex_); status.ok() && !has_change_) {
      export_time_ = std::min(export_time_, os::ReadClock());
    }
    if (std::exchange(last_status, status) != status && !status.ok()) {
      events_.ReportEvent(
          {Event::Severity::kError, "route_update_failed", std::string(status.message())});
    }
  }
}

}  // namespace shardnat::server
