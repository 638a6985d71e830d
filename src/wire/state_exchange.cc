#include "wire/state_exchange.h"

#include <algorithm>

#include "base/check.h"
#include "wire/link.h"

namespace shardnat::wire {
namespace {

constexpr size_t kWindowSize = size_t{32} << 10;

struct ChunkHeader {
  static constexpr FrameType kType = FrameType::kStateChunk;
  static constexpr size_t kWireSize = 12;

  uint32_t generation = 0;
  uint32_t total_size = 0;
  uint32_t offset = 0;
};

struct AckHeader {
  static constexpr FrameType kType = FrameType::kStateAck;
  static constexpr size_t kWireSize = 8;

  uint32_t generation = 0;
  uint32_t received_size = 0;
};

}  // namespace

void StateExchange::Publish(Bytes state) {
  SHARDNAT_CHECK(state.size() <= kMaxStateSize);
  if (std::equal(state.begin(), state.end(), state_.begin(), state_.end())) return;
  state_.assign(state.begin(), state.end());
  ++generation_;
  acknowledged_size_ = 0;
  is_delivered_ = false;
  Retransmit();
}

void StateExchange::Retransmit() {
  sent_size_ = acknowledged_size_;
  if (is_delivered_ || !link_.IsUp()) return;
  if (state_.empty()) link_.SendFrame(ChunkHeader{generation_});
  SendChunks();
}

bool StateExchange::HandleFrame(const Frame& frame) {
  if (frame.type == FrameType::kStateChunk) {
    return frame.body.size() >= ChunkHeader::kWireSize && HandleChunk(frame);
  }
  if (frame.body.size() >= AckHeader::kWireSize) HandleAck(frame);
  return false;
}

void StateExchange::HandlePeerRestart() {
  sent_size_ = 0;
  acknowledged_size_ = 0;
  is_delivered_ = state_.empty();
  peer_state_.clear();
  peer_generation_ = 0;
  is_peer_generation_complete_ = true;
}

void StateExchange::SendChunks() {
  while (sent_size_ < std::min(state_.size(), acknowledged_size_ + kWindowSize)) {
    const size_t size =
        std::min(state_.size() - sent_size_, max_body_size_ - ChunkHeader::kWireSize);
    const ChunkHeader header{generation_, static_cast<uint32_t>(state_.size()),
                             static_cast<uint32_t>(sent_size_)};
    link_.SendFrame(header, Bytes(state_).subspan(sent_size_, size));
    sent_size_ += size;
  }
}

bool StateExchange::HandleChunk(const Frame& frame) {
  const auto header = frame.GetHeader<ChunkHeader>();
  const Bytes chunk = frame.GetPayload<ChunkHeader>();
  if (header.generation < peer_generation_ || header.total_size > kMaxStateSize ||
      header.offset + chunk.size() > header.total_size) {
    return false;
  }
  if (header.generation > peer_generation_) {
    peer_generation_ = header.generation;
    is_peer_generation_complete_ = false;
    partial_peer_state_.clear();
  }
  const bool is_next = !is_peer_generation_complete_ && header.offset == partial_peer_state_.size();
  if (is_next) {
    partial_peer_state_.insert(partial_peer_state_.end(), chunk.begin(), chunk.end());
    is_peer_generation_complete_ = partial_peer_state_.size() == header.total_size;
    if (is_peer_generation_complete_) peer_state_ = std::exchange(partial_peer_state_, {});
  }
  const size_t received_size =
      is_peer_generation_complete_ ? peer_state_.size() : partial_peer_state_.size();
  link_.SendFrame(AckHeader{peer_generation_, static_cast<uint32_t>(received_size)});
  return is_next && is_peer_generation_complete_;
}

void StateExchange::HandleAck(const Frame& frame) {
  const auto header = frame.GetHeader<AckHeader>();
  if (header.generation != generation_ || header.received_size > state_.size()) return;
  acknowledged_size_ = std::max<size_t>(acknowledged_size_, header.received_size);
  sent_size_ = std::max(sent_size_, acknowledged_size_);
  is_delivered_ = acknowledged_size_ == state_.size();
  SendChunks();
}

}  // namespace shardnat::wire
