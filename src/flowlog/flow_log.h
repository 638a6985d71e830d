#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/counters.h"
#include "base/node_core.h"
#include "flowlog/event_queue.h"
#include "flowlog/history.h"
#include "flowlog/ipfix_encoder.h"
#include "flowlog/log_directory.h"
#include "flowlog/settings.h"
#include "flowlog/whois.h"
#include "io/udp_socket.h"

namespace shardnat::flowlog {

// The counts are of binding records since the start of the process.
struct FlowLogStatus {
  uint64_t written_record_count = 0;
  uint64_t lost_record_count = 0;      // To a full queue or a failed write.
  uint64_t exported_record_count = 0;  // Passed to the IPFIX socket.
  uint64_t dropped_ipfix_message_count = 0;
  absl::Status disk_status;  // Of the latest write, or of one that does not return.
};

// A shard's flow log. Its own thread takes the workers' events from queues, writes them to disk
// and exports them, so that a slow or full disk loses records but never blocks a worker.
class FlowLog {
 public:
  // Returns `size` bytes that outlive the process, or none. They are zeros, unless the previous
  // process has used the same `name`.
  using MemoryProvider =
      std::function<absl::StatusOr<MutableBytes>(const std::string& name, size_t size)>;

  // `settings` must be valid. `events` is called from the log's thread when the disk fails or
  // recovers, and must outlive the log. It first writes what a killed process has left queued.
  static absl::StatusOr<std::unique_ptr<FlowLog>> Start(
      const Settings& settings, ShardId shard, int worker_count, EventSink& events,
      const MemoryProvider& provide_memory = nullptr);
  // Writes what is queued. The workers must have stopped.
  ~FlowLog() = default;

  // The sink for one worker's thread. Null if both the directory and IPFIX are disabled.
  nat::FlowEventSink* GetSink(int worker_index);

  // `has_predecessor`: an earlier process of the shard may have logged records. A new directory has
  // then replaced a lost one, and records that. Blocks on the disk.
  absl::Status RecordRegistration(bool has_predecessor) const;

  // These three are thread-safe.
  FlowLogStatus GetStatus() const;
  // Blocks on the disk, so a worker must not call it. The log trails the workers by up to
  // kMaxLogDelay.
  absl::StatusOr<Attribution> FindAttribution(Endpoint public_endpoint, WallTimeRange period,
                                              Duration lease) const;
  // Likewise.
  absl::StatusOr<HistoryScan> ScanHistory(const HistoryRequest& request) const;

  // With the default settings, a buddy's nat::Coverage::confirmed_time is about 0.1 s old.
  static constexpr Duration kMaxLogDelay = nat::kCoverageReportInterval + 1500ms;

 private:
  FlowLog(const Settings& settings, ShardId shard, EventSink& events);

  void RunThread(const std::stop_token& stop_token);
  // Returns the number of bytes that it has taken from `queue`.
  size_t ProcessBatch(EventQueue& queue);
  // Shortens `all_entries` to those with the first one's EventQueue::kUnloggedFlag. Completes their
  // coverage records and fills `exported_records_`. Returns the number of bindings.
  size_t PrepareEntries(MutableBytes& all_entries);
  void WriteEntries(MutableBytes entries, size_t binding_count);
  void ExportRecords();
  void ReportDiskStatus(const absl::Status& status);

  const Settings settings_;
  EventSink& events_;
  bool was_empty_ = false;  // The directory had no segment at the start.
  ClockConverter clock_;
  std::vector<std::unique_ptr<EventQueue>> queues_;
  std::atomic<uint64_t> written_count_ = 0;
  std::atomic<uint64_t> unwritten_count_ = 0;
  std::atomic<uint64_t> exported_count_ = 0;
  std::atomic<uint64_t> dropped_message_count_ = 0;
  std::atomic<Time> drain_time_ = Time::max();  // When `thread_` last began to read the queues.
  mutable BlockRangeCache block_ranges_;
  mutable std::mutex mutex_;
  absl::Status disk_status_;  // Only `thread_` writes it, with `mutex_` held.

  // Only `thread_` uses these.
  std::optional<LogDirectory> directory_;
  std::optional<io::UdpSocket> ipfix_socket_;
  IpfixEncoder ipfix_encoder_;
  bool has_written_ = false;
  Time last_write_loss_time_ = Time::min();
  Time write_retry_time_ = Time::min();
  std::vector<BindingRecord> exported_records_;

  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace shardnat::flowlog
