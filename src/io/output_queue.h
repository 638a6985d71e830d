#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "base/bytes.h"
#include "base/counters.h"
#include "base/time.h"

namespace shardnat::io {

// Runs a worker's writes to the kernel in order: directly, or on a second thread while the worker
// carries bulk traffic, of whose cost they are half. Only the worker's thread may call the methods.
class OutputQueue {
 public:
  // Traffic is bulk if writes of at least kMinBulkWriteSize bytes exceed 2 Gbit/s over a period.
  static constexpr size_t kMinBulkWriteSize = 16 << 10;
  static constexpr Duration kPeriod = 10ms;
  static constexpr Duration kMaxTimePerBulkByte = 4ns;

  OutputQueue() = default;
  ~OutputQueue() { StopThread(); }

  // Without a thread, every write is direct. The thread drops writes that are older than `max_age`.
  void StartThread(const std::string& name, Duration max_age);
  // Runs the queued writes first. Idempotent.
  void StopThread();

  // Whether writes must use DeferWrite() to stay in order. Changes only in Flush().
  bool IsDeferring() const { return is_deferring_; }
  // Must be called for each write, direct or deferred.
  void CountWrite(size_t size) { bulk_byte_count_ += size >= kMinBulkWriteSize ? size : 0; }
  // Makes the thread call `write` with a copy of `bytes`. Blocks while the queue is full.
  void DeferWrite(Bytes bytes, absl::AnyInvocable<void(Bytes)> write);
  // Ends an iteration of the worker.
  void Flush(Time now);
  // Returns after all deferred writes. The caller may then read or destroy what they have used.
  void WaitUntilEmpty();

  // The queue must be empty.
  void AddDropCounters(CounterMap& total) const { total["stale_output"] += stale_write_count_; }

 private:
  static constexpr size_t kBatchCount = 16;

  struct DeferredWrite {
    size_t size = 0;
    absl::AnyInvocable<void(Bytes)> write;
  };
  struct Batch {
    Time start_time;
    std::vector<uint8_t> bytes;
    std::vector<DeferredWrite> writes;
  };

  void SubmitBatch();
  void WaitForThread(std::unique_lock<std::mutex>& lock, size_t max_pending_count);
  void RunThread();
  void RunBatch(Batch& batch);

  Duration max_age_{};
  bool is_deferring_ = false;
  Time period_start_time_;
  size_t bulk_byte_count_ = 0;
  uint64_t stale_write_count_ = 0;
  // A ring. The thread owns the batches from `completed_count_` to before `submitted_count_`, and
  // the worker fills the next.
  std::array<Batch, kBatchCount> batches_;

  std::mutex mutex_;
  std::condition_variable submission_;
  std::condition_variable completion_;
  uint64_t submitted_count_ = 0;
  uint64_t completed_count_ = 0;
  uint64_t awaited_count_ = 0;  // The `completed_count_` at which to wake the worker.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace shardnat::io
