#include "wire/state_exchange.h"

#include <algorithm>

#include "base/check.h"
#include "wire/state_exchange.pb.h"

namespace shardnat::wire {
namespace {

constexpr size_t kMaxEncodingOverhead = 32;

}  // namespace

bool StateExchange::SetState(Bytes state) {
  SHARDNAT_CHECK(state.size() <= kMaxStateSize);
  if (AsStringView(state) == state_) return false;
  state_ = AsStringView(state);
  ++generation_;
  acknowledged_size_ = 0;
  is_delivered_ = false;
  return true;
}

void StateExchange::SendUnacknowledgedChunks() {
  if (is_delivered_) return;
  proto::StateMessage message;
  message.set_generation(generation_);
  for (size_t offset = acknowledged_size_; !message.is_complete();
       offset += message.chunk().size()) {
    message.set_offset(offset);
    message.set_chunk(state_.substr(offset, max_message_size_ - kMaxEncodingOverhead));
    message.set_is_complete(offset + message.chunk().size() == state_.size());
    send_message_(AsBytes(message.SerializeAsString()));
  }
}

bool StateExchange::HandleMessage(Bytes bytes) {
  proto::StateMessage message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return false;
  if (message.is_acknowledgment()) {
    if (message.generation() != generation_) return false;
    acknowledged_size_ = std::clamp<size_t>(message.offset(), acknowledged_size_, state_.size());
    is_delivered_ |= message.is_complete();
    return false;
  }

  if (message.generation() < peer_generation_ ||
      message.offset() + message.chunk().size() > kMaxStateSize) {
    return false;
  }
  if (message.generation() > peer_generation_) {
    peer_generation_ = message.generation();
    is_peer_generation_complete_ = false;
    partial_peer_state_.clear();
  }
  const bool is_next =
      !is_peer_generation_complete_ && message.offset() == partial_peer_state_.size();
  if (is_next) {
    partial_peer_state_ += message.chunk();
    is_peer_generation_complete_ = message.is_complete();
    if (is_peer_generation_complete_) peer_state_ = partial_peer_state_;
  }
  message.set_is_acknowledgment(true);
  message.set_offset(partial_peer_state_.size());
  message.clear_chunk();
  message.set_is_complete(is_peer_generation_complete_);
  send_message_(AsBytes(message.SerializeAsString()));
  return is_next && is_peer_generation_complete_;
}

void StateExchange::HandlePeerRestart() {
  acknowledged_size_ = 0;
  is_delivered_ = state_.empty();
  peer_state_.clear();
  peer_generation_ = 0;
  is_peer_generation_complete_ = true;
}

}  // namespace shardnat::wire
