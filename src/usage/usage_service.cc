#include "usage/usage_service.h"

#include <condition_variable>

#include "base/status.h"
#include "os/clock.h"

namespace shardnat::usage {
namespace {

constexpr Duration kMaintenanceInterval = 1s;

WallTime ReadWallClock() { return std::chrono::system_clock::now(); }

// Calls `task` now, and then at each multiple of `interval` on the wall clock.
std::jthread StartPeriodicThread(Duration interval,
                                 std::function<void(const std::stop_token&)> task) {
  return std::jthread([interval, task = std::move(task)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_token.stop_requested()) {
      task(stop_token);
      stop_condition.wait_for(lock, stop_token,
                              interval - ReadWallClock().time_since_epoch() % interval,
                              [] { return false; });
    }
  });
}

}  // namespace

UsageService::UsageService(Options options, EventSink& events)
    : options_(std::move(options)),
      events_(events),
      files_(options_.settings.directory),
      recorder_(options_.shard, options_.incarnation, ReadWallClock(), files_),
      open_minute_(recorder_.GetOpenMinute()),
      channel_(std::in_place, options_.cluster_keys),
      replicator_(options_.shard, files_, *channel_, options_.get_state) {}

absl::StatusOr<std::unique_ptr<UsageService>> UsageService::Start(Options options,
                                                                  Endpoint endpoint,
                                                                  EventSink& events) {
  std::unique_ptr<UsageService> result(new UsageService(std::move(options), events));
  UsageService& service = *result;
  if (service.options_.settings.directory.empty()) {
    // The collector's statistics still need the counts.
    service.threads_.push_back(StartPeriodicThread(
        kCollectionInterval, [&service](const auto&) { service.options_.collect_counts(); }));
    return result;
  }
  const auto handle_request =
      [&service](const nlohmann::json& request) -> absl::StatusOr<nlohmann::json> {
    RETURN_IF_ERROR(service.CheckIsLoaded());
    return service.replicator_.HandleRequest(request);
  };
  RETURN_IF_ERROR(service.channel_->Listen(endpoint, handle_request).status());
  service.threads_.push_back(StartPeriodicThread(kMaintenanceInterval, [&service](const auto&) {
    service.UpdateStatus(service.disk_status_, service.MaintainFiles(), "usage_disk");
  }));
  service.threads_.push_back(StartPeriodicThread(kCollectionInterval, [&service](const auto&) {
    service.CollectCounts();
    service.PushFiles();
  }));
  service.threads_.push_back(StartPeriodicThread(kMaintenanceInterval, [&service](
                                                                           const auto& stop_token) {
    if (!service.LoadFiles().ok()) return;
    service.replicator_.PullFiles(os::ReadClock(), service.GetFirstRetainedMinute(), stop_token);
  }));
  return result;
}

UsageService::~UsageService() {
  if (!threads_.empty() && !options_.settings.directory.empty()) {
    CollectCounts();
    for (std::jthread& thread : threads_) thread.request_stop();
    UpdateStatus(disk_status_, files_.Save(), "usage_disk");
    threads_.clear();
    PushFiles();
  }
  channel_.reset();  // Its handlers use `replicator_`.
}

void UsageService::CollectCounts() {
  const std::lock_guard lock(recorder_mutex_);
  const auto counts = options_.collect_counts();
  recorder_.AddCounts(ReadWallClock(), counts);
  open_minute_ = recorder_.GetOpenMinute();
}

void UsageService::PushFiles() {
  std::unique_lock lock(recorder_mutex_);
  const std::map<FileName, FileContent> uncopied_files = recorder_.GetUncopiedFiles();
  lock.unlock();
  for (const auto& [name, content] : uncopied_files) {
    const absl::Status status = replicator_.PushFile(os::ReadClock(), name, content);
    UpdateStatus(copy_status_, status, "usage_copy");
    if (!status.ok()) return;
    const std::lock_guard confirmation_lock(recorder_mutex_);
    recorder_.ConfirmCopy(name);
  }
  const std::lock_guard status_lock(status_mutex_);
  copy_time_ = os::ReadClock();
}

absl::Status UsageService::LoadFiles() {
  if (!is_loaded_) RETURN_IF_ERROR(files_.Load());
  is_loaded_ = true;
  return absl::OkStatus();
}

absl::Status UsageService::MaintainFiles() {
  RETURN_IF_ERROR(LoadFiles());
  const Minute open_minute = open_minute_;
  std::set<FileId> ended_hours;
  // The minutes of an earlier process stay: another shard may have a later version of its last.
  for (const StoredFile& file :
       files_.ListFiles({0, open_minute - open_minute % kMinutesPerHour})) {
    const FileId& id = file.name.id;
    if (id.is_minute && id.shard == options_.shard && id.incarnation == options_.incarnation) {
      ended_hours.insert(id.GetHourFile());
    }
  }
  absl::Status status;
  for (const FileId& hour : ended_hours) status.Update(files_.MergeHour(hour));
  files_.ExpireFiles(GetFirstRetainedMinute());
  status.Update(files_.Save());
  return status;
}

Minute UsageService::GetFirstRetainedMinute() const {
  const Minute now = ToMinute(ReadWallClock());
  return now - std::min(now, options_.settings.retention_days * kMinutesPerDay);
}

absl::Status UsageService::CheckIsLoaded() const {
  return is_loaded_ ? absl::OkStatus()
                    : absl::UnavailableError("usage.directory has not been read");
}

void UsageService::UpdateStatus(absl::Status& previous, const absl::Status& status,
                                const std::string& name) {
  const std::lock_guard lock(status_mutex_);
  if (std::exchange(previous, status).ok() == status.ok()) return;
  events_.ReportEvent(
      status.ok()
          ? Event{Event::Severity::kInfo, name + "_recovered", "usage is saved again"}
          : Event{Event::Severity::kWarning, name + "_failed", std::string(status.message())});
}

ServiceStatus UsageService::GetStatus() const {
  const std::vector<StoredFile> files = files_.ListFiles();
  const std::lock_guard lock(status_mutex_);
  // One failed push is normal when a shard crashes.
  const bool has_copy_failed = os::ReadClock() - copy_time_ > 2 * kCollectionInterval;
  return {disk_status_, has_copy_failed ? copy_status_ : absl::OkStatus(),
          replicator_.IsCatchingUp(os::ReadClock()), files.size(),
          static_cast<size_t>(std::ranges::count(files, true, &StoredFile::is_damaged))};
}

absl::StatusOr<Inventory> UsageService::GetInventory(Period period) {
  RETURN_IF_ERROR(CheckIsLoaded());
  if (period.end > open_minute_) CollectCounts();
  Inventory inventory = {.synchronized_sources = replicator_.GetSynchronizedSources(),
                         .first_retained_minute = GetFirstRetainedMinute()};
  {
    const std::lock_guard lock(recorder_mutex_);
    const auto& uncopied_files = recorder_.GetUncopiedFiles();
    inventory.open_minute =
        uncopied_files.empty() ? recorder_.GetOpenMinute() : uncopied_files.begin()->first.id.start;
  }
  for (const StoredFile& file : files_.ListFiles({period.start, UINT32_MAX})) {
    const Period file_period = file.name.id.GetPeriod();
    if (file_period.Overlaps(period)) inventory.files.push_back(file);
    if (file_period.end <= period.end) continue;
    inventory.next_file_start =
        std::min(inventory.next_file_start, std::max(file_period.start, period.end));
  }
  return inventory;
}

}  // namespace shardnat::usage
