#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"

namespace shardnat::wire {

inline constexpr size_t kMaxStateSize = size_t{1} << 20;

// Transfers the latest value of a byte string in each direction of a link, reliably and in chunks.
class StateExchange {
 public:
  StateExchange(size_t max_message_size, std::function<void(Bytes)> send_message)
      : max_message_size_(max_message_size), send_message_(std::move(send_message)) {}

  // `state` has at most kMaxStateSize bytes. Returns whether it differs from the previous one.
  bool SetState(Bytes state);
  Bytes GetPeerState() const { return AsBytes(peer_state_); }

  void SendUnacknowledgedChunks();
  // Returns whether GetPeerState() has a new value.
  bool HandleMessage(Bytes bytes);
  // Forgets the peer's value and its acknowledgments.
  void HandlePeerRestart();

 private:
  const size_t max_message_size_;
  const std::function<void(Bytes)> send_message_;

  std::string state_;
  uint64_t generation_ = 0;
  size_t acknowledged_size_ = 0;
  bool is_delivered_ = true;

  std::string peer_state_;
  std::string partial_peer_state_;
  uint64_t peer_generation_ = 0;  // Of `partial_peer_state_`.
  bool is_peer_generation_complete_ = true;
};

}  // namespace shardnat::wire
