#include "tunnel/datagram_batch.h"

namespace shardnat::tunnel {

void DatagramBatch::RecordDatagram(Endpoint destination, SocketIndex socket,
                                   std::optional<uint8_t> flow_port_index, size_t size) {
  if (!trains_.empty()) {
    const DatagramTrain& train = trains_.back();
    size_t& train_size = train_sizes_.back();
    if (train.destination == destination && train.socket == socket &&
        train.flow_port_index == flow_port_index && size <= train.segment_size &&
        train_size % train.segment_size == 0 &&
        train_size / train.segment_size < DatagramTrain::kMaxSegmentCount &&
        train_size + size <= DatagramTrain::kMaxByteCount) {
      train_size += size;
      return;
    }
  }
  trains_.push_back({destination, socket, static_cast<uint16_t>(size), {}, flow_port_index});
  train_sizes_.push_back(size);
}

void DatagramBatch::Flush(DatagramSender& sender) {
  if (trains_.empty()) return;
  Bytes remaining = buffer_;
  for (size_t index = 0; index < trains_.size(); ++index) {
    trains_[index].bytes = remaining.first(train_sizes_[index]);
    remaining = remaining.subspan(train_sizes_[index]);
  }
  sender.Send(trains_);
  buffer_.clear();
  trains_.clear();
  train_sizes_.clear();
}

}  // namespace shardnat::tunnel
