#pragma once

#include <cstdint>
#include <vector>

#include "wire/frame.h"

namespace shardnat::wire {

class Link;

inline constexpr size_t kMaxStateSize = size_t{1} << 20;

// Transfers the latest value of a byte string in each direction of a link, reliably and in chunks.
// Announcements, attachments and route reports all use it, so none needs retries of its own.
class StateExchange {
 public:
  // Sends its frames on `link`.
  StateExchange(Link& link, size_t max_body_size) : link_(link), max_body_size_(max_body_size) {}

  // `state` has at most kMaxStateSize bytes.
  void Publish(Bytes state);
  Bytes GetPeerState() const { return peer_state_; }

  // Sends again what the peer has not acknowledged.
  void Retransmit();
  // Takes a kStateChunk or kStateAck frame. Returns whether GetPeerState() has a new value.
  bool HandleFrame(const Frame& frame);
  // Forgets the peer's value and its acknowledgments.
  void HandlePeerRestart();

 private:
  void SendChunks();
  bool HandleChunk(const Frame& frame);
  void HandleAck(const Frame& frame);

  Link& link_;
  size_t max_body_size_;

  std::vector<uint8_t> state_;
  uint32_t generation_ = 0;  // Counts the published values.
  size_t sent_size_ = 0;
  size_t acknowledged_size_ = 0;
  bool is_delivered_ = true;

  std::vector<uint8_t> peer_state_;
  std::vector<uint8_t> partial_peer_state_;
  uint32_t peer_generation_ = 0;  // The highest seen.
  bool is_peer_generation_complete_ = true;
};

}  // namespace shardnat::wire
