#include "flowlog/flow_log.h"

#include <pthread.h>

#include <algorithm>
#include <bit>

#include "base/status.h"
#include "io/clock.h"

namespace shardnat::flowlog {
namespace {

// Enough for the snapshots of a whole shard, which arrive as one burst.
constexpr size_t kTotalQueueCapacity = 1 << 18;
constexpr size_t kMinQueueCapacity = 1 << 15;
constexpr size_t kBatchSize = 2048;
constexpr Duration kDrainInterval = 25ms;
constexpr Duration kWriteRetryInterval = 1s;
constexpr Duration kMinClockStep = 10ms;

}  // namespace

absl::StatusOr<std::unique_ptr<FlowLog>> FlowLog::Start(const Settings& settings, ShardId shard,
                                                        int worker_count, EventSink& events) {
  std::unique_ptr<FlowLog> log(new FlowLog(settings, shard, events));
  if (!settings.directory.empty()) {
    ASSIGN_OR_RETURN(log->directory_, LogDirectory::Open(settings));
  }
  if (settings.ipfix_collector) {
    ASSIGN_OR_RETURN(log->ipfix_socket_, io::UdpSocket::Open(Endpoint{}));
  }
  if (!log->directory_ && !log->ipfix_socket_) return log;

  const size_t capacity =
      std::max(std::bit_floor(kTotalQueueCapacity / worker_count), kMinQueueCapacity);
  for (int index = 0; index < worker_count; ++index) {
    log->queues_.push_back(std::make_unique<EventQueue>(capacity));
  }
  log->thread_ =
      std::jthread([self = log.get()](const std::stop_token& token) { self->RunThread(token); });
  return log;
}

FlowLog::FlowLog(const Settings& settings, ShardId shard, EventSink& events)
    : settings_(settings),
      events_(events),
      ipfix_encoder_(ToNumber(shard) + 1, settings.log_destinations) {}

nat::FlowEventSink* FlowLog::GetSink(int worker_index) {
  return queues_.empty() ? nullptr : queues_[worker_index].get();
}

FlowLogStatus FlowLog::GetStatus() const {
  FlowLogStatus status{written_count_, unwritten_count_, exported_count_, dropped_message_count_};
  for (const auto& queue : queues_) status.lost_record_count += queue->GetDroppedCount();
  return status;
}

absl::StatusOr<Attribution> FlowLog::FindAttribution(Endpoint public_endpoint,
                                                     WallTimeRange period) const {
  if (settings_.directory.empty()) return MakeFailedPrecondition("flow_log.directory is not set");
  return flowlog::FindAttribution(settings_.directory, public_endpoint, period);
}

void FlowLog::RunThread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "flow-log");
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    UpdateClockOffset();
    bool has_backlog = false;
    for (const auto& queue : queues_) has_backlog |= ProcessBatch(*queue);
    if (has_backlog) continue;
    if (is_stopping) break;
    std::this_thread::sleep_for(kDrainInterval);
  }
  if (directory_ && !is_disk_failing_) ReportDiskStatus(directory_->FinishSegment());
}

// Follows steps of the wall clock but not sampling noise, which would reorder the records' times.
void FlowLog::UpdateClockOffset() {
  while (true) {
    const Time start = io::ReadClock();
    const Duration offset =
        std::chrono::system_clock::now().time_since_epoch() - start.time_since_epoch();
    if (io::ReadClock() - start > 1ms) continue;  // The thread was preempted between the readings.
    if (std::chrono::abs(offset - clock_offset_) >= kMinClockStep) clock_offset_ = offset;
    return;
  }
}

WallTime FlowLog::ToWallTime(Time time) const {
  if (time == Time::min()) return {};
  return WallTime(std::chrono::floor<WallTime::duration>(time.time_since_epoch() + clock_offset_));
}

bool FlowLog::ProcessBatch(EventQueue& queue) {
  records_.clear();
  exported_records_.clear();
  size_t binding_count = 0;
  queue.PopEntries(kBatchSize, [&](const EventQueue::Entry& entry) {
    if (const auto* event = std::get_if<nat::FlowEvent>(&entry.content)) {
      const BindingRecord record{
          ToWallTime(entry.time), event->kind, ToWallTime(entry.time - event->age),
          event->public_endpoint, event->flow, event->vm};
      records_.emplace_back(record);
      ++binding_count;
      if (ipfix_socket_ && event->is_owner && event->kind != EventKind::kActive)
        exported_records_.push_back(record);
    } else {
      const auto& [coverage, last_drop_time] = std::get<EventQueue::QueuedCoverage>(entry.content);
      records_.emplace_back(
          CoverageRecord{ToWallTime(entry.time), coverage.prefix, ToWallTime(coverage.table_start),
                         ToWallTime(coverage.synchronized_start),
                         ToWallTime(std::max(last_drop_time, last_write_loss_time_))});
    }
  });
  if (!exported_records_.empty()) ExportRecords();
  if (directory_ && !records_.empty()) WriteRecords(binding_count);
  return records_.size() == kBatchSize;
}

void FlowLog::WriteRecords(size_t binding_count) {
  const Time now = io::ReadClock();
  if (now >= write_retry_time_) {
    const absl::Status status = directory_->AppendRecords(records_);
    ReportDiskStatus(status);
    if (status.ok()) {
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
  if (is_disk_failing_ != status.ok()) return;
  is_disk_failing_ = !status.ok();
  if (status.ok()) {
    events_.ReportEvent({Event::Severity::kInfo, "flow_log_recovered", "writes succeed again"});
  } else {
    events_.ReportEvent({Event::Severity::kError, "flow_log_failed", status.ToString()});
  }
}

}  // namespace shardnat::flowlog
