#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/node_core.h"
#include "wire/link_keys.h"
#include "wire/link_settings.h"

namespace shardnat::wire {

inline constexpr Duration kDefaultWorkerTimeout = 200ms;

// After this much silence, a peer with a process heartbeat has stopped or is cut off.
inline Duration GetProcessTimeout(HeartbeatSettings heartbeat) {
  return heartbeat.GetTimeout() * 2 / 3;
}

// Fills the gaps in the datagrams of a process's links, from a thread that does no other work. A
// peer can then use a short timeout for a dead process, and a long one for a worker that may only
// be waiting for a CPU or a page. See journal/failover-stall.md.
class ProcessHeartbeat {
 public:
  // What a link shares with the heartbeat thread.
  struct Target {
    Target(const LinkKey& key, Endpoint destination, SocketIndex socket)
        : key(key), destination(destination), socket(socket) {}

    // The worker calls it whenever it sends on the link.
    void RecordSend() { idle_tick_count.store(0, std::memory_order_relaxed); }

    const LinkKey key;
    const Endpoint destination;
    const SocketIndex socket;
    std::atomic<uint32_t> idle_tick_count = 0;
  };

  // Must send the one datagram of `train` from the socket of that worker. With another source port,
  // ECMP or a firewall could pass the heartbeats of a link whose bundles are lost.
  using Sender = absl::FunctionRef<void(int worker_index, const DatagramTrain& train)>;

  // Peers wait for `worker_timeout`, but at least for the timeout of `heartbeat`, for a silent
  // worker of this process.
  explicit ProcessHeartbeat(HeartbeatSettings heartbeat,
                            Duration worker_timeout = kDefaultWorkerTimeout);

  Duration GetWorkerTimeout() const { return worker_timeout_; }

  // Serves `target` until the caller releases it. Thread-safe.
  void AddTarget(const std::shared_ptr<Target>& target);

  // One thread must call RunTick() at this interval.
  Duration GetTickInterval() const { return tick_interval_; }
  // Never waits for a worker.
  void RunTick(Sender send);

 private:
  const Duration tick_interval_;
  const Duration worker_timeout_;
  uint64_t tick_count_ = 0;
  std::mutex mutex_;
  std::vector<std::weak_ptr<Target>> added_targets_;  // Guarded by `mutex_`.
  std::vector<std::weak_ptr<Target>> targets_;
};

}  // namespace shardnat::wire
