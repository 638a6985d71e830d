#include "flowlog/flow_log.h"

#include <pthread.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/status.h"
#include "os/clock.h"
#include "os/file.h"

namespace shardnat::flowlog {
namespace {

// Enough for the snapshots of a whole shard, which arrive as one burst.
constexpr size_t kTotalQueueCapacity = 1 << 18;
constexpr size_t kMinQueueCapacity = 1 << 15;
constexpr size_t kBatchSize = 8192;
constexpr Duration kDrainInterval = 50ms;
constexpr Duration kWriteRetryInterval = 1s;
constexpr Duration kWriteTimeout = 10s;
// It has the time at which the log has replaced a lost one.
constexpr std::string_view kReplacementFileName = "replacement-time";
// It exists from the first registration to the first record, while no segment shows that the
// directory is not new.
constexpr std::string_view kUnusedFileName = "unused";

bool IsUnlogged(Bytes entries) { return (entries[0] & EventQueue::kUnloggedFlag) != 0; }

absl::StatusOr<WallTime> ReadReplacementTime(const std::filesystem::path& directory) {
  const absl::StatusOr<std::string> text = os::ReadFile(directory / kReplacementFileName);
  if (absl::IsNotFound(text.status())) return WallTime();
  RETURN_IF_ERROR(text.status());
  ASSIGN_OR_RETURN(const WallTimeRange range, ParseWallTime(*text));
  return range.last;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FlowLog>> FlowLog::Start(const Settings& settings, ShardId shard,
                                                        int worker_count, EventSink& events,
                                                        const MemoryProvider& provide_memory) {
  std::unique_ptr<FlowLog> log(new FlowLog(settings, shard, events));
  if (!settings.directory.empty()) {
    ASSIGN_OR_RETURN(log->directory_, LogDirectory::Open(settings));
    log->was_empty_ = log->directory_->IsEmpty();
  }
  if (settings.ipfix_collector) {
    ASSIGN_OR_RETURN(log->ipfix_socket_, io::UdpSocket::Open(Endpoint{}));
  }
  if (!log->directory_ && !log->ipfix_socket_) return log;

  const size_t capacity =
      std::max(std::bit_floor(kTotalQueueCapacity / worker_count), kMinQueueCapacity);
  const size_t record_size = GetRecordSize(settings.log_destinations);
  for (int index = 0; index < worker_count; ++index) {
    // The name has the layout, with a version.
    const std::string name = fmt::format("v1-{}x{}-{}", capacity, record_size, index);
    MutableBytes memory;
    if (provide_memory) {
      ASSIGN_OR_RETURN(memory,
                       provide_memory(name, EventQueue::GetMemorySize(capacity, record_size)));
    }
    log->queues_.push_back(std::make_unique<EventQueue>(capacity, record_size, log->clock_,
                                                        log->ipfix_socket_.has_value(), memory));
  }
  log->thread_ =
      std::jthread([self = log.get()](const std::stop_token& token) { self->RunThread(token); });
  return log;
}

FlowLog::FlowLog(const Settings& settings, ShardId shard, EventSink& events)
    : settings_(settings),
      events_(events),
      ipfix_encoder_(ToNumber(shard) + 1, settings.log_destinations) {
  clock_.UpdateOffset();
}

nat::FlowEventSink* FlowLog::GetSink(int worker_index) {
  return queues_.empty() ? nullptr : queues_[worker_index].get();
}

absl::Status FlowLog::RecordRegistration(bool has_predecessor) const {
  const std::filesystem::path unused_path = settings_.directory / kUnusedFileName;
  std::error_code error;
  if (!was_empty_ || std::filesystem::exists(unused_path, error)) return absl::OkStatus();
  if (has_predecessor) {
    RETURN_IF_ERROR(os::WriteFileAtomically(settings_.directory / kReplacementFileName,
                                            FormatWallTime(ReadWallClock()), os::kPrivateFileMode));
  }
  return os::WriteFileAtomically(unused_path, "", os::kPrivateFileMode);
}

FlowLogStatus FlowLog::GetStatus() const {
  FlowLogStatus status{written_count_, unwritten_count_, exported_count_, dropped_message_count_};
  for (const auto& queue : queues_) status.lost_record_count += queue->GetDroppedCount();
  const std::lock_guard lock(mutex_);
  status.disk_status = disk_status_;
  if (drain_time_.load() < os::ReadClock() - kWriteTimeout) {
    status.disk_status = absl::DeadlineExceededError("the disk has not answered for " +
                                                     FormatDuration(kWriteTimeout));
  }
  return status;
}

absl::StatusOr<Attribution> FlowLog::FindAttribution(Endpoint public_endpoint, WallTimeRange period,
                                                     Duration lease) const {
  if (settings_.directory.empty()) return MakeFailedPrecondition("flow_log.directory is not set");
  return flowlog::FindAttribution(settings_.directory, public_endpoint, period, lease);
}

absl::StatusOr<HistoryScan> FlowLog::ScanHistory(const HistoryRequest& request) const {
  if (settings_.directory.empty()) return MakeFailedPrecondition("flow_log.directory is not set");
  ASSIGN_OR_RETURN(HistoryScan scan,
                   flowlog::ScanHistory(settings_.directory, request, block_ranges_));
  ASSIGN_OR_RETURN(const WallTime replacement_time, ReadReplacementTime(settings_.directory));
  scan.loss_time = std::max(scan.loss_time, replacement_time);
  // No coverage record tells of a loss that has not ended.
  if (scan.complete_end == WallTime::max() && !GetStatus().disk_status.ok()) {
    scan.loss_time = ReadWallClock();
  }
  return scan;
}

void FlowLog::RunThread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "flow-log");
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    drain_time_ = os::ReadClock();
    clock_.UpdateOffset();
    size_t byte_count = 0;
    for (const auto& queue : queues_) byte_count += ProcessBatch(*queue);
    if (is_stopping && byte_count == 0) break;
    const bool has_backlog = byte_count >= kBatchSize * kRecordSize;
    if (!is_stopping && !has_backlog) std::this_thread::sleep_for(kDrainInterval);
  }
  if (directory_ && disk_status_.ok()) ReportDiskStatus(directory_->FinishSegment());
}

size_t FlowLog::ProcessBatch(EventQueue& queue) {
  const size_t entry_size = kEntryNumberSize + GetRecordSize(settings_.log_destinations);
  const size_t byte_count = std::min(queue.GetEntryCount(), kBatchSize) * entry_size;
  for (size_t remaining_size = byte_count; remaining_size > 0;) {
    MutableBytes entries = queue.PeekEntries(remaining_size / entry_size);
    const size_t binding_count = PrepareEntries(entries);
    if (!exported_records_.empty()) ExportRecords();
    if (directory_ && !IsUnlogged(entries)) WriteEntries(entries, binding_count);
    queue.PopEntries(entries);
    remaining_size -= entries.size();
  }
  return byte_count;
}

size_t FlowLog::PrepareEntries(MutableBytes& all_entries) {
  const size_t record_size = GetRecordSize(settings_.log_destinations);
  exported_records_.clear();
  size_t binding_count = 0;
  MutableBytes entries = all_entries;
  for (; !entries.empty() && IsUnlogged(entries) == IsUnlogged(all_entries);
       entries = entries.subspan(kEntryNumberSize + record_size)) {
    const MutableBytes record = entries.subspan(kEntryNumberSize, record_size);
    if (IsCoverage(record)) {
      auto coverage = std::get<CoverageRecord>(DecodeRecord(record).value());
      coverage.last_loss_time =
          std::max(coverage.last_loss_time, clock_.ToWallTime(last_write_loss_time_));
      EncodeCoverage(coverage, record);
      continue;
    }
    ++binding_count;
    if (ipfix_socket_ && (entries[0] & EventQueue::kOwnerFlag) != 0) {
      const auto binding = std::get<BindingRecord>(DecodeRecord(record).value());
      if (IsExported(binding.kind)) exported_records_.push_back(binding);
    }
  }
  all_entries = all_entries.first(all_entries.size() - entries.size());
  return binding_count;
}

void FlowLog::WriteEntries(MutableBytes entries, size_t binding_count) {
  const Time now = os::ReadClock();
  if (now >= write_retry_time_) {
    const absl::Status status = directory_->AppendEntries(entries);
    ReportDiskStatus(status);
    if (status.ok()) {
      if (std::error_code error; !std::exchange(has_written_, true)) {
        std::filesystem::remove(settings_.directory / kUnusedFileName, error);
      }
      written_count_ += binding_count;
      return;
    }
    write_retry_time_ = now + kWriteRetryInterval;
  }
  if (binding_count > 0) last_write_loss_time_ = now;
  unwritten_count_ += binding_count;
}

void FlowLog::ExportRecords() {
  ipfix_encoder_.EncodeMessages(ReadWallClock(), exported_records_, [&](Bytes message) {
    const DatagramTrain train{.destination = *settings_.ipfix_collector,
                              .segment_size = static_cast<uint16_t>(message.size()),
                              .bytes = message};
    ipfix_socket_->Send({&train, 1});
  });
  exported_count_ += exported_records_.size();
  CounterMap drops;
  ipfix_socket_->AddDropCounters(drops);
  dropped_message_count_ = drops[std::string(GetName(io::SocketCounter::kSendBufferFull))] +
                           drops[std::string(GetName(io::SocketCounter::kSendFailed))];
}

void FlowLog::ReportDiskStatus(const absl::Status& status) {
  if (disk_status_.ok() == status.ok()) return;
  {
    const std::lock_guard lock(mutex_);
    disk_status_ = status;
  }
  if (status.ok()) {
    events_.ReportEvent({Event::Severity::kInfo, "flow_log_recovered", "writes succeed again"});
  } else {
    events_.ReportEvent({Event::Severity::kError, "flow_log_failed", status.ToString()});
  }
}

}  // namespace shardnat::flowlog
