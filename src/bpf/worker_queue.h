#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "bpf/worker_record.h"
#include "os/file_descriptor.h"

struct ring_buffer;

namespace shardnat::bpf {

// The queue from an XDP program, on any CPU, to one worker: a BPF ring buffer. Packets and events
// share it, so the worker sees them in their order.
class WorkerQueue {
 public:
  using Visitor = absl::FunctionRef<void(const RecordHeader& header, Bytes body)>;
  struct Batch {
    std::vector<RecordHeader> headers;
    std::vector<Bytes> bodies;
  };

  // `byte_count` is a power of two, and at least a page.
  static absl::StatusOr<std::unique_ptr<WorkerQueue>> Create(uint32_t byte_count);
  ~WorkerQueue();
  WorkerQueue(const WorkerQueue&) = delete;
  WorkerQueue& operator=(const WorkerQueue&) = delete;

  // Must precede the first record if the program has QueueMaps::shares.
  void SetShares(QueueShares& shares) {
    shares_ = &shares;
    shares.SetCapacity(byte_count_);
  }

  // Readable for epoll while the queue is not empty.
  int GetDescriptor() const { return map_.Get(); }
  // Visits and removes up to `max_count` records, which must be positive, and returns their number.
  // A body is read-only, and valid only during its visit.
  size_t ReadRecords(size_t max_count, Visitor visit);
  // The same, but returns copies, which are valid until the next call.
  const Batch& ReadBatch(size_t max_count);

 private:
  WorkerQueue() = default;

  static int HandleRecord(void* queue, void* record, size_t size);

  os::FileDescriptor map_;
  ring_buffer* reader_ = nullptr;
  uint32_t byte_count_ = 0;
  QueueShares* shares_ = nullptr;
  Visitor* visit_ = nullptr;  // During ReadRecords().
  size_t remaining_count_ = 0;
  // Of the records of the current read. An atomic operation after each record would wait for that
  // record's stores, and for a cache line that the program's CPUs write.
  std::vector<std::pair<QueueAccount, uint32_t>> charges_;
  Batch batch_;
  std::vector<uint8_t> batch_bytes_;
};

}  // namespace shardnat::bpf
