#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "base/node_core.h"
#include "wire/frame.h"

namespace shardnat::wire {

// Packs one iteration's frames for one peer into datagrams. All but the last are padded to the same
// size, so that they leave as trains.
class FrameQueue {
 public:
  // Writes the header and the tag of a datagram that has `frames_size` bytes of frames.
  using Sealer = absl::FunctionRef<void(MutableBytes datagram, size_t frames_size)>;

  explicit FrameQueue(size_t max_datagram_size) : max_datagram_size_(max_datagram_size) {}

  // The frame must fit in a datagram.
  void AppendFrame(FrameType type, Bytes body);
  bool HasFullDatagram() const { return frames_sizes_.size() > 1; }
  // Empties the queue into `trains`, which are valid until the next call of any method. An empty
  // queue yields one datagram without frames.
  void TakeTrains(Endpoint destination, SocketIndex socket, Sealer seal,
                  std::vector<DatagramTrain>& trains);
  void Clear() { frames_sizes_.clear(); }

 private:
  void StartDatagram();

  const size_t max_datagram_size_;
  std::vector<uint8_t> buffer_;       // Ends with the last frame.
  std::vector<size_t> frames_sizes_;  // One for each datagram.
};

}  // namespace shardnat::wire
