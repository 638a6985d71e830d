#include "io/output_queue.h"

#include <pthread.h>

#include <utility>

#include "os/clock.h"

namespace shardnat::io {
namespace {

// A batch that reaches either limit is submitted before the end of the iteration.
constexpr size_t kBatchByteCount = 48 << 10;
constexpr size_t kBatchWriteCount = 32;

}  // namespace

void OutputQueue::StartThread(const std::string& name, Duration max_age) {
  max_age_ = max_age;
  thread_ = std::thread(&OutputQueue::RunThread, this);
  pthread_setname_np(thread_.native_handle(), name.c_str());
}

void OutputQueue::StopThread() {
  if (!thread_.joinable()) return;
  WaitUntilEmpty();
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  submission_.notify_one();
  thread_.join();
}

void OutputQueue::DeferWrite(Bytes bytes, absl::AnyInvocable<void(Bytes)> write) {
  Batch& batch = batches_[submitted_count_ % kBatchCount];
  if (batch.writes.empty()) batch.start_time = os::ReadClock();
  batch.bytes.insert(batch.bytes.end(), bytes.data(), bytes.data() + bytes.size());
  batch.writes.push_back({bytes.size(), std::move(write)});
  if (batch.bytes.size() >= kBatchByteCount || batch.writes.size() >= kBatchWriteCount) {
    SubmitBatch();
  }
}

void OutputQueue::Flush(Time now) {
  if (!thread_.joinable()) return;
  SubmitBatch();
  const Duration elapsed = now - period_start_time_;
  if (elapsed < kPeriod) return;
  period_start_time_ = now;
  is_deferring_ =
      std::cmp_greater(std::exchange(bulk_byte_count_, 0), elapsed / kMaxTimePerBulkByte);
  if (!is_deferring_) WaitUntilEmpty();
}

void OutputQueue::WaitUntilEmpty() {
  SubmitBatch();
  std::unique_lock lock(mutex_);
  WaitForThread(lock, 0);
}

void OutputQueue::SubmitBatch() {
  if (batches_[submitted_count_ % kBatchCount].writes.empty()) return;
  std::unique_lock lock(mutex_);
  if (++submitted_count_ - completed_count_ == kBatchCount) WaitForThread(lock, kBatchCount / 2);
  lock.unlock();
  submission_.notify_one();
}

void OutputQueue::WaitForThread(std::unique_lock<std::mutex>& lock, size_t max_pending_count) {
  awaited_count_ = submitted_count_ - max_pending_count;
  completion_.wait(lock, [this] { return completed_count_ >= awaited_count_; });
}

void OutputQueue::RunThread() {
  std::unique_lock lock(mutex_);
  while (true) {
    submission_.wait(lock, [this] { return is_stopping_ || completed_count_ < submitted_count_; });
    if (is_stopping_) return;
    lock.unlock();
    RunBatch(batches_[completed_count_ % kBatchCount]);
    lock.lock();
    if (++completed_count_ == awaited_count_) completion_.notify_one();
  }
}

void OutputQueue::RunBatch(Batch& batch) {
  Bytes remaining = batch.bytes;
  for (auto& [size, write] : batch.writes) {
    // After a stall, a packet's public port may belong to another flow.
    if (os::ReadClock() - batch.start_time > max_age_) {
      ++stale_write_count_;
    } else {
      write(remaining.first(size));
    }
    remaining = remaining.subspan(size);
  }
  batch.bytes.clear();
  batch.writes.clear();
}

}  // namespace shardnat::io
