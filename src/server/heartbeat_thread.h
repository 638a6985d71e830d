#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "config/shard_config.h"
#include "io/udp_socket.h"
#include "wire/process_heartbeat.h"

namespace shardnat::server {

// Drives a shard's wire::ProcessHeartbeat, at a real-time priority above that of the workers.
class HeartbeatThread {
 public:
  using Transports = std::vector<const io::UdpTransport*>;  // By worker index.

  // Fails without the privilege for that priority. The transports must outlive the thread.
  static absl::StatusOr<std::unique_ptr<HeartbeatThread>> Start(const config::ShardConfig& config,
                                                                Transports transports);

  wire::ProcessHeartbeat& GetHeartbeat() { return heartbeat_; }

 private:
  HeartbeatThread(const config::ShardConfig& config, Transports transports)
      : heartbeat_(config.core.link.shard_heartbeat, config.worker_timeout),
        transports_(std::move(transports)) {}

  void RunTicks(const std::stop_token& stop_token);

  wire::ProcessHeartbeat heartbeat_;
  const Transports transports_;
  std::jthread thread_;
};

}  // namespace shardnat::server
