#include "server/heartbeat_thread.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <future>

#include "base/status.h"
#include "os/scheduling.h"

namespace shardnat::server {

absl::StatusOr<std::unique_ptr<HeartbeatThread>> HeartbeatThread::Start(
    const config::ShardConfig& config, Transports transports) {
  const int priority =
      std::min(config.node.process.realtime_priority + 1, sched_get_priority_max(SCHED_RR));
  std::unique_ptr<HeartbeatThread> thread(new HeartbeatThread(config, std::move(transports)));
  std::promise<absl::Status> promise;
  std::future<absl::Status> result = promise.get_future();
  thread->thread_ = std::jthread([self = thread.get(), priority, promise = std::move(promise)](
                                     const std::stop_token& stop_token) mutable {
    pthread_setname_np(pthread_self(), "heartbeat");
    promise.set_value(os::SetThreadRealtimePriority(priority));
    self->RunTicks(stop_token);
  });
  RETURN_IF_ERROR(result.get());
  return thread;
}

void HeartbeatThread::RunTicks(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    heartbeat_.RunTick([this](int worker_index, const DatagramTrain& train) {
      const io::UdpSocket& socket = transports_[worker_index]->GetSockets()[ToNumber(train.socket)];
      socket.SendFromAnyThread(train);
    });
    std::this_thread::sleep_for(heartbeat_.GetTickInterval());
  }
}

}  // namespace shardnat::server
