#include "io/queued_sender.h"

namespace shardnat::io {

void QueuedSender::Send(std::span<const DatagramTrain> trains) {
  if (!queued_socket_) return sender_.Send(trains);
  direct_trains_.clear();
  for (const DatagramTrain& train : trains) {
    const bool is_queued = train.socket == queued_socket_;
    if (is_queued) queue_.CountWrite(train.bytes.size());
    if (!is_queued || !queue_.IsDeferring()) {
      direct_trains_.push_back(train);
      continue;
    }
    // These captures take 16 bytes, which need no allocation.
    queue_.DeferWrite(
        train.bytes, [this, address = train.destination.address, port = train.destination.port,
                      segment_size = train.segment_size](Bytes bytes) {
          const DatagramTrain copy{{address, port}, *queued_socket_, segment_size, bytes};
          sender_.Send({&copy, 1});
        });
  }
  sender_.Send(direct_trains_);
}

}  // namespace shardnat::io
