#pragma once

#include <optional>
#include <vector>

#include "base/node_core.h"
#include "io/output_queue.h"

namespace shardnat::io {

// Passes the trains of one socket through an OutputQueue, and sends the others directly.
class QueuedSender final : public DatagramSender {
 public:
  // `sender` must allow concurrent calls for different sockets. Both must outlive this object.
  QueuedSender(DatagramSender& sender, OutputQueue& queue) : sender_(sender), queue_(queue) {}

  void SetQueuedSocket(SocketIndex socket) { queued_socket_ = socket; }
  void Send(std::span<const DatagramTrain> trains) override;

 private:
  DatagramSender& sender_;
  OutputQueue& queue_;
  std::optional<SocketIndex> queued_socket_;
  std::vector<DatagramTrain> direct_trains_;
};

}  // namespace shardnat::io
