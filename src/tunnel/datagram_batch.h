#pragma once

#include <vector>

#include "base/node_core.h"
#include "tunnel/datagram.h"

namespace shardnat::tunnel {

// The datagrams that a core sends in one iteration. Consecutive ones of equal size for one
// destination leave as one train.
class DatagramBatch {
 public:
  // `append(Buffer&)` adds one datagram to the end of the buffer. See DatagramTrain.
  template <typename Appender>
  void AddDatagram(Endpoint destination, SocketIndex socket, Appender append,
                   std::optional<uint8_t> flow_port_index = std::nullopt) {
    const size_t offset = buffer_.size();
    append(buffer_);
    RecordDatagram(destination, socket, flow_port_index, buffer_.size() - offset);
  }
  void Flush(DatagramSender& sender);

 private:
  void RecordDatagram(Endpoint destination, SocketIndex socket,
                      std::optional<uint8_t> flow_port_index, size_t size);

  Buffer buffer_;
  std::vector<DatagramTrain> trains_;  // Without their bytes, because `buffer_` can move.
  std::vector<size_t> train_sizes_;
};

}  // namespace shardnat::tunnel
