#include "usage/usage_service.h"

#include <condition_variable>

#include "base/status.h"
#include "os/clock.h"
#include "usage/holders.h"

namespace shardnat::usage {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kPullCheckInterval = 100ms;
constexpr Duration kMergeInterval = 10s;
constexpr Duration kVerificationInterval = 2s;
// Per verification. 170 GB take a day.
constexpr uint64_t kScrubSize = 4 << 20;

WallTime ReadWallClock() { return std::chrono::system_clock::now(); }

// A reader repeats a request after kResourceExhausted, which does not help on a full disk.
absl::Status ConvertWriteError(const absl::Status& status) {
  return absl::IsResourceExhausted(status) ? absl::UnavailableError(status.message()) : status;
}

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
      ledger_(options_.settings.directory),
      recorder_(options_.shard, options_.incarnation, ReadWallClock(), files_),
      step_detector_(ReadWallClock(), os::ReadClock()),
      open_minute_(recorder_.GetOpenMinute()),
      channel_(std::in_place, options_.cluster_keys),
      replicator_(options_.shard, options_.incarnation, files_, ledger_, *channel_,
                  options_.get_state) {}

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
    service.PushFiles().IgnoreError();
  }));
  service.threads_.push_back(StartPeriodicThread(
      kVerificationInterval, std::bind_front(&UsageService::VerifyFiles, &service)));
  service.threads_.push_back(
      StartPeriodicThread(kPullCheckInterval, [&service](const auto& stop_token) {
        if (!service.is_loaded_) return;
        service.replicator_.PullFiles(os::ReadClock(), stop_token);
        service.MergeHours(stop_token);
      }));
  return result;
}

UsageService::~UsageService() {
  if (!threads_.empty() && !options_.settings.directory.empty()) {
    CollectCounts();
    for (std::jthread& thread : threads_) thread.request_stop();
    UpdateStatus(disk_status_, files_.Save(), "usage_disk");
    threads_.clear();
    PushFiles().IgnoreError();
  }
  channel_.reset();  // Its handlers use `replicator_`.
}

void UsageService::CollectCounts() {
  const std::lock_guard lock(recorder_mutex_);
  const auto counts = options_.collect_counts();
  const WallTime wall_time = ReadWallClock();
  step_detector_.AddReading(wall_time, os::ReadClock());
  recorder_.AddCounts(wall_time, counts);
  open_minute_ = recorder_.GetOpenMinute();
}

absl::Status UsageService::PushFiles() {
  const std::lock_guard push_lock(push_mutex_);
  std::unique_lock lock(recorder_mutex_);
  const std::set<FileName> uncopied_files = recorder_.GetUncopiedFiles();
  lock.unlock();
  for (FileName name : uncopied_files) {
    // The store reports a damaged file, which no repetition would copy.
    if (const auto file = files_.ReadFile(name.id); file.ok()) {
      name = file->first;
      const absl::Status status = replicator_.PushFile(os::ReadClock(), name, file->second);
      UpdateStatus(copy_status_, status, "usage_copy");
      RETURN_IF_ERROR(status);
    } else if (absl::IsResourceExhausted(file.status())) {
      return file.status();
    }
    const std::lock_guard confirmation_lock(recorder_mutex_);
    recorder_.ConfirmCopy(name);
  }
  const std::lock_guard status_lock(status_mutex_);
  copy_time_ = os::ReadClock();
  return absl::OkStatus();
}

absl::Status UsageService::LoadFiles() {
  if (is_loaded_) return absl::OkStatus();
  RETURN_IF_ERROR(files_.Load());
  ledger_.Load();
  is_loaded_ = true;
  return absl::OkStatus();
}

absl::Status UsageService::MaintainFiles() {
  RETURN_IF_ERROR(LoadFiles());
  files_.ExpireFiles(GetFirstRetainedMinute(), options_.settings.retention_days);
  RETURN_IF_ERROR(files_.Save());
  return ledger_.Save();
}

void UsageService::VerifyFiles(const std::stop_token& stop_token) {
  if (!LoadFiles().ok()) return;
  const absl::Status status = files_.VerifyFiles(kScrubSize, stop_token);
  if (absl::IsDataLoss(status)) {
    events_.ReportEvent(
        {Event::Severity::kWarning, "usage_file_damaged", std::string(status.message())});
    replicator_.RepeatComparisons();
  }
  if (!absl::IsCancelled(status)) is_verified_ = true;
}

void UsageService::MergeHours(const std::stop_token& stop_token) {
  if (os::ReadClock() < next_merge_time_) return;
  next_merge_time_ = os::ReadClock() + kMergeInterval;
  std::unique_lock lock(recorder_mutex_);
  // The minutes of an earlier writer stay: another shard may have a later version of its last.
  const WriterId writer = {options_.shard, recorder_.GetIncarnation()};
  const Minute end = recorder_.GetFirstUncopiedMinute();
  lock.unlock();
  std::set<FileId> ended_hours;
  for (const StoredFile& file : files_.ListFiles({0, end - end % kMinutesPerHour})) {
    const FileId& id = file.name.id;
    if (id.is_minute && !id.IsPinned() && id.GetWriter() == writer) {
      ended_hours.insert(id.GetHourFile());
    }
  }
  for (const FileId& id : ended_hours) {
    if (stop_token.stop_requested()) return;
    // The ledger may name the hour as soon as it appears, so it gets its copy first. After a
    // failure the minutes stay, and the pushes and saves of later ones report the cause.
    const auto hour = files_.MergeHour(id);
    if (hour.ok() && !(replicator_.PushFile(os::ReadClock(), hour->first, hour->second).ok() &&
                       files_.AddSavedFile(hour->first, hour->second).ok())) {
      return;
    }
  }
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

ServiceStatus UsageService::GetStatus() {
  // In this order, damage that a verification finds cannot go unreported.
  const bool is_catching_up = !is_verified_ || replicator_.IsCatchingUp(os::ReadClock());
  const std::vector<StoredFile> files = files_.ListFiles();
  const std::lock_guard lock(status_mutex_);
  // One failed push is normal when a shard crashes.
  const bool has_copy_failed = os::ReadClock() - copy_time_ > 2 * kCollectionInterval;
  return {disk_status_, has_copy_failed ? copy_status_ : absl::OkStatus(), is_catching_up,
          files.size(),
          static_cast<size_t>(std::ranges::count(files, true, &StoredFile::is_damaged))};
}

absl::StatusOr<Inventory> UsageService::GetInventory(Period period) {
  RETURN_IF_ERROR(CheckIsLoaded());
  if (period.end > open_minute_) CollectCounts();
  Inventory inventory = {.synchronized_sources = replicator_.GetSynchronizedSources(),
                         .first_retained_minute = GetFirstRetainedMinute(),
                         .ledger_sequence = ledger_.GetSequence(),
                         .retention_length = options_.settings.retention_days * kMinutesPerDay};
  {
    const std::lock_guard lock(recorder_mutex_);
    inventory.open_minute = recorder_.GetFirstUncopiedMinute();
    inventory.incarnation = recorder_.GetIncarnation();
    inventory.step_minute = step_detector_.GetStepMinute();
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

absl::StatusOr<Records> UsageService::RunQuery(const Query& query, std::span<const FileName> names,
                                               std::span<const Correction> corrections,
                                               Minute sealed_end) {
  ASSIGN_OR_RETURN(Records records, files_.RunQuery(query, names, corrections, sealed_end));
  const absl::Status save_status = files_.Save();
  std::unique_lock lock(recorder_mutex_);
  const bool has_uncopied_counts = std::ranges::any_of(
      recorder_.GetUncopiedFiles(),
      [&](const FileName& name) { return name.id.GetPeriod().Overlaps(query.period); });
  lock.unlock();
  if (!has_uncopied_counts || PushFiles().ok() || save_status.ok()) return records;
  return MakeError(absl::StatusCode::kUnavailable, "it can neither save nor copy its usage: {}",
                   std::string(save_status.message()));
}

absl::Status UsageService::PinFile(const FileName& name, bool needs_copy) {
  absl::Status save_status = files_.PinFile(name);
  if (absl::IsAborted(save_status) || absl::IsDataLoss(save_status)) return save_status;
  if (save_status.ok() && !needs_copy) return absl::OkStatus();
  const FileName pinned_name = ToPinnedName(name);
  ASSIGN_OR_RETURN(const auto file, files_.ReadFile(save_status.ok() ? pinned_name.id : name.id));
  if (file.first.version != name.version)
    return absl::AbortedError("a usage file has been replaced");
  const bool has_peer = std::ranges::any_of(RankHolders(*options_.get_state(), name.id.shard),
                                            [&](ShardId shard) { return shard != options_.shard; });
  // One pin on any disk suffices, because pulls follow.
  const bool is_copied =
      has_peer && replicator_.PushFile(os::ReadClock(), pinned_name, file.second).ok();
  return is_copied ? absl::OkStatus() : ConvertWriteError(save_status);
}

absl::Status UsageService::StoreLedger(std::string text) {
  RETURN_IF_ERROR(CheckIsLoaded());
  return ledger_.Store(std::move(text));
}

}  // namespace shardnat::usage
