#include "wire/frame_queue.h"

#include <algorithm>

#include "base/check.h"
#include "wire/datagram.h"
#include "wire/records.h"

namespace shardnat::wire {
namespace {

MutableBytes TakePrefix(MutableBytes& bytes, size_t max_size) {
  const MutableBytes prefix = bytes.first(std::min(bytes.size(), max_size));
  bytes = bytes.subspan(prefix.size());
  return prefix;
}

}  // namespace

void FrameQueue::StartDatagram() {
  buffer_.resize(frames_sizes_.size() * max_datagram_size_ + sizeof(LinkHeader));
  frames_sizes_.push_back(0);
}

void FrameQueue::AppendFrame(FrameType type, Bytes body) {
  const FramePrefix prefix{type, static_cast<uint16_t>(body.size())};
  const size_t frame_size = sizeof(prefix) + body.size();
  const size_t capacity = max_datagram_size_ - kDatagramOverhead;
  SHARDNAT_CHECK(frame_size <= capacity);
  if (frames_sizes_.empty() || frames_sizes_.back() + frame_size > capacity) StartDatagram();
  frames_sizes_.back() += frame_size;
  for (const Bytes part : {EncodeRecord(prefix), body}) {
    buffer_.insert(buffer_.end(), part.begin(), part.end());
  }
}

void FrameQueue::TakeTrains(Endpoint destination, SocketIndex socket, Sealer seal,
                            std::vector<DatagramTrain>& trains) {
  if (frames_sizes_.empty()) StartDatagram();
  buffer_.resize(buffer_.size() + kTagSize);
  MutableBytes unsealed = buffer_;
  for (const size_t frames_size : frames_sizes_) {
    seal(TakePrefix(unsealed, max_datagram_size_), frames_size);
  }
  frames_sizes_.clear();

  const size_t max_count =
      std::min(DatagramTrain::kMaxSegmentCount, DatagramTrain::kMaxByteCount / max_datagram_size_);
  for (MutableBytes rest = buffer_; !rest.empty();) {
    const Bytes bytes = TakePrefix(rest, max_count * max_datagram_size_);
    const auto segment_size = static_cast<uint16_t>(std::min(bytes.size(), max_datagram_size_));
    trains.push_back({destination, socket, segment_size, bytes});
  }
}

}  // namespace shardnat::wire
