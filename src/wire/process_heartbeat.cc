#include "wire/process_heartbeat.h"

#include <algorithm>

#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr int kTicksPerProcessTimeout = 8;
constexpr uint32_t kTicksPerMessage = 2;

}  // namespace

ProcessHeartbeat::ProcessHeartbeat(HeartbeatSettings heartbeat, Duration worker_timeout)
    : tick_interval_(GetProcessTimeout(heartbeat) / kTicksPerProcessTimeout),
      worker_timeout_(std::max(worker_timeout, heartbeat.GetTimeout())) {}

void ProcessHeartbeat::AddTarget(const std::shared_ptr<Target>& target) {
  const std::scoped_lock lock(mutex_);
  added_targets_.push_back(target);
}

void ProcessHeartbeat::RunTick(Sender send) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    targets_.insert(targets_.end(), added_targets_.begin(), added_targets_.end());
    added_targets_.clear();
  }
  ++tick_count_;
  std::erase_if(targets_, [](const std::weak_ptr<Target>& target) { return target.expired(); });
  for (const std::weak_ptr<Target>& entry : targets_) {
    const std::shared_ptr<Target> target = entry.lock();
    if (target == nullptr || ++target->idle_tick_count % kTicksPerMessage != 0) continue;
    const ProcessHeartbeatMessage message = target->key.MakeProcessHeartbeat(tick_count_);
    send(target->key.local.sender.worker,
         {target->destination, target->socket, sizeof(message), EncodeRecord(message)});
  }
}

}  // namespace shardnat::wire
