#include "bpf/worker_queue.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "base/check.h"
#include "base/prefetch.h"
#include "os/system_error.h"

namespace shardnat::bpf {

absl::StatusOr<std::unique_ptr<WorkerQueue>> WorkerQueue::Create(uint32_t byte_count) {
  std::unique_ptr<WorkerQueue> queue(new WorkerQueue);
  queue->byte_count_ = byte_count;
  queue->map_ = os::FileDescriptor(
      bpf_map_create(BPF_MAP_TYPE_RINGBUF, "worker_queue", 0, 0, byte_count, nullptr));
  RETURN_IF_ERROR(os::CheckSystemCall(
      queue->map_.Get(), "cannot create a BPF ring buffer of {} bytes, which needs CAP_BPF",
      byte_count));
  queue->reader_ = ring_buffer__new(queue->map_.Get(), HandleRecord, queue.get(), nullptr);
  RETURN_IF_ERROR(
      os::CheckSystemCall(queue->reader_ == nullptr ? -1 : 0, "cannot map a BPF ring buffer"));
  return queue;
}

WorkerQueue::~WorkerQueue() { ring_buffer__free(reader_); }

size_t WorkerQueue::ReadRecords(size_t max_count, Visitor visit) {
  visit_ = &visit;
  remaining_count_ = max_count;
  ring_buffer__consume(reader_);
  visit_ = nullptr;
  for (const auto& [account, byte_count] : charges_) shares_->Discharge(account, byte_count);
  charges_.clear();
  return max_count - remaining_count_;
}

const WorkerQueue::Batch& WorkerQueue::ReadBatch(size_t max_count) {
  batch_.headers.clear();
  batch_.bodies.clear();
  batch_bytes_.clear();
  ReadRecords(max_count, [&](const RecordHeader& header, Bytes body) {
    batch_.headers.push_back(header);
    batch_bytes_.insert(batch_bytes_.end(), body.begin(), body.end());
  });
  Bytes remaining = batch_bytes_;
  for (const RecordHeader& header : batch_.headers) {
    batch_.bodies.push_back(remaining.first(header.size));
    remaining = remaining.subspan(header.size);
  }
  return batch_;
}

int WorkerQueue::HandleRecord(void* queue, void* record, size_t size) {
  auto& self = *static_cast<WorkerQueue*>(queue);
  const auto& header = *static_cast<const RecordHeader*>(record);
  SHARDNAT_CHECK(sizeof(header) + header.size <= size);
  if (self.shares_ != nullptr) {
    PrefetchForWrite(self.shares_->GetUsageAddress(header.account));
    self.charges_.emplace_back(header.account, GetChargedSize(size));
  }
  (*self.visit_)(header, {reinterpret_cast<const uint8_t*>(&header + 1), header.size});
  // A negative result makes libbpf stop after this record.
  return --self.remaining_count_ == 0 ? -ECANCELED : 0;
}

}  // namespace shardnat::bpf
