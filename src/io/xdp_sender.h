#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "absl/status/status.h"
#include "base/bytes.h"
#include "base/time.h"

namespace shardnat::io {

// Sends Ethernet frames on one transmit queue through an AF_XDP socket, at half the cost of
// AF_PACKET. Like an XDP program's frames, they pass no qdisc and no capture.
//
// Opening and closing such a socket can block, so one thread does that, and another sends.
class XdpSender {
 public:
  static constexpr size_t kMaxBatchSize = 32;  // Of one system call.

  // A queue can have only one socket.
  explicit XdpSender(uint32_t queue_index);
  ~XdpSender();

  // Call it periodically. It replaces a socket that has failed or is on another interface, and
  // repeats a failed attempt after some seconds. Returns the result of the last attempt.
  absl::Status Refresh(Time now, uint32_t interface_index);

  // These two are for the sending thread.

  // Returns false, and sends nothing, unless it has a socket on the interface with room for all
  // `frames`. No frame leaves after the call has returned.
  bool TrySendFrames(uint32_t interface_index, std::span<const Bytes> frames);
  uint64_t drop_count() const { return drop_count_; }

 private:
  class Socket;

  const uint32_t queue_index_;
  std::atomic<uint32_t> interface_index_ = 0;  // Of the last Refresh().
  // While it is true, `socket_` belongs to the sending thread, and otherwise to Refresh().
  std::atomic<bool> is_ready_ = false;
  std::unique_ptr<Socket> socket_;
  absl::Status open_status_;
  Time retry_time_ = Time::min();
  uint64_t drop_count_ = 0;
};

}  // namespace shardnat::io
