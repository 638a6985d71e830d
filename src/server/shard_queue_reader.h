#pragma once

#include <functional>

#include "fastpath/kernel/kernel_fast_path.h"
#include "server/worker.h"
#include "shard/shard_worker.h"

namespace shardnat::server {

// Passes what a shard's XDP program has queued for one worker to that worker's core.
class ShardQueueReader final : public Worker::PolledInput {
 public:
  // Takes each translated packet for which the program had no next hop, before it is sent.
  using UnroutedPacketObserver = std::function<void(Bytes packet)>;

  // `kernel` and `core` must outlive the object.
  ShardQueueReader(const fastpath::KernelFastPath& kernel, int worker_index,
                   shard::ShardWorker& core, UnroutedPacketObserver observe_unrouted_packet);

  int GetWakeupDescriptor() const override { return queue_.GetDescriptor(); }
  Result Read(Time& now) override;
  bool TryStartSleep() override { return wakeups_.TryStartSleep(); }

 private:
  InputState ReadQueue(Time& now);
  void HandleRecord(Time& now, const bpf::RecordHeader& header, Bytes body);
  // Returns whether more remain.
  bool ReadFirstPackets(Time& now, InputState queue_state);

  bpf::WorkerQueue& queue_;
  bpf::WorkerQueue& first_packet_queue_;
  bpf::WakeupState& wakeups_;
  shard::ShardWorker& core_;
  const UnroutedPacketObserver observe_unrouted_packet_;
  Time last_first_packet_time_{};
  // When the last iteration stopped taking first packets, or kNever if none remained.
  Time backlog_suspension_time_ = kNever;
};

}  // namespace shardnat::server
