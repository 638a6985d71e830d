#pragma once

// Only for BPF programs: the sending end of bpf/worker_queue.h.

#include "bpf/program_support.h"
#include "bpf/worker_record.h"

// Defines the array of the workers' queues.
#define SHARDNAT_BPF_WORKER_QUEUES(name) \
  SHARDNAT_BPF_MAP(name, BPF_MAP_TYPE_ARRAY_OF_MAPS, sizeof(uint32_t), sizeof(int), 0)

namespace shardnat::bpf {

enum class Wakeup : uint8_t { kIfQueueWasEmpty = 0, kNever = BPF_RB_NO_WAKEUP };

// A program's maps, each indexed by worker.
struct QueueMaps {
  // NOLINTNEXTLINE(google-explicit-constructor): a program without shares passes its one map.
  QueueMaps(void* queue_map, void* share_map = nullptr) : queues(queue_map), shares(share_map) {}

  void* queues;
  void* shares;  // Of QueueShares. Without it, any sender can fill a queue.
};

// `fill(body)` writes up to kCapacity bytes and returns whether it has succeeded.
template <uint64_t kCapacity, typename Filler>
bool TryQueueRecord(QueueMaps maps, uint32_t worker_index, const RecordHeader& header,
                    Wakeup wakeup, Filler fill) {
  constexpr uint32_t kChargedSize = GetChargedSize(sizeof(RecordHeader) + kCapacity);
  void* queue = FindValue<void>(maps.queues, worker_index);
  auto* shares =
      maps.shares != nullptr ? FindValue<QueueShares>(maps.shares, worker_index) : nullptr;
  if (queue == nullptr || (shares != nullptr && !shares->TryCharge(header.account, kChargedSize))) {
    return false;
  }
  const auto discharge = [&] {
    if (shares != nullptr) shares->Discharge(header.account, kChargedSize);
  };
  auto* record = CallHelper<BPF_FUNC_ringbuf_reserve, RecordHeader*>(
      queue, sizeof(RecordHeader) + kCapacity, uint64_t{0});
  if (record == nullptr) {
    discharge();
    return false;
  }
  *record = header;
  if (!fill(reinterpret_cast<uint8_t*>(record + 1))) {
    CallHelper<BPF_FUNC_ringbuf_discard>(record, static_cast<uint64_t>(wakeup));
    discharge();
    return false;
  }
  CallHelper<BPF_FUNC_ringbuf_submit>(record, static_cast<uint64_t>(wakeup));
  return true;
}

// Wakes the queue's reader with a discarded record.
inline void WakeReader(void* queues, uint32_t worker_index) {
  void* queue = FindValue<void>(queues, worker_index);
  if (queue == nullptr) return;
  void* record = CallHelper<BPF_FUNC_ringbuf_reserve, void*>(queue, uint64_t{8}, uint64_t{0});
  if (record != nullptr)
    CallHelper<BPF_FUNC_ringbuf_discard>(record, uint64_t{BPF_RB_FORCE_WAKEUP});
}

// These two return false if the worker's queue is full, or the account has its share of it.

template <typename Event>
bool TryQueueEvent(QueueMaps maps, uint32_t worker_index, uint64_t now_ns, const Event& event,
                   Wakeup wakeup = Wakeup::kIfQueueWasEmpty, QueueAccount account = {}) {
  const RecordHeader header{.arrival_time_ns = now_ns,
                            .size = sizeof(event),
                            .type = RecordType::kEvent,
                            .account = account};
  return TryQueueRecord<sizeof(event)>(maps, worker_index, header, wakeup, [&](uint8_t* body) {
    StoreUnaligned(body, event);
    return true;
  });
}

// Queues the bytes of `frame` from `offset` on, and sets `header.size`.
inline bool TryQueueFrame(QueueMaps maps, uint32_t worker_index, RecordHeader header,
                          const Frame& frame, uint64_t offset,
                          Wakeup wakeup = Wakeup::kIfQueueWasEmpty) {
  const uint64_t size = frame.GetSize() - offset;
  header.size = size;
  // The size of a reservation must be a constant.
  const auto try_queue = [&]<uint64_t kCapacity>() {
    return TryQueueRecord<kCapacity>(maps, worker_index, header, wakeup, [&](uint8_t* body) {
      return frame.CopyBytes<kCapacity>(offset, size, body);
    });
  };
  constexpr uint64_t kSmallSize = 160;  // A SYN in the tunnel.
  constexpr uint64_t kUsualMtu = 1504;
  constexpr uint64_t kPageSize = 4096;
  if (size <= kSmallSize) return try_queue.template operator()<kSmallSize>();
  if (size <= kUsualMtu) return try_queue.template operator()<kUsualMtu>();
  return try_queue.template operator()<kPageSize>();
}

}  // namespace shardnat::bpf
