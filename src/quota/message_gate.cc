#include "quota/message_gate.h"

#include <utility>

namespace shardnat::quota {
namespace {

// Senders retransmit, so the oldest message is dropped beyond this count.
constexpr size_t kMaxQueuedMessageCount = 1024;

}  // namespace

std::optional<ReceivedMessage> MessageGate::FilterMessage(ReceivedMessage received) {
  Peer& peer = peers_[received.source];
  const Epoch epoch = received.message.header.epoch;
  if (epoch < peer.epoch) return std::nullopt;
  if (epoch > peer.epoch) peer = {.epoch = epoch, .barrier = log_.AppendBarrier()};
  if (peer.barrier <= log_.GetCommitIndex()) return received;
  if (queue_.size() == kMaxQueuedMessageCount) queue_.pop_front();
  queue_.push_back(std::move(received));
  return std::nullopt;
}

std::optional<ReceivedMessage> MessageGate::PopMessage() {
  if (queue_.empty() || peers_[queue_.front().source].barrier > log_.GetCommitIndex()) {
    return std::nullopt;
  }
  ReceivedMessage received = std::move(queue_.front());
  queue_.pop_front();
  return received;
}

void MessageGate::Clear() {
  peers_.clear();
  queue_.clear();
}

}  // namespace shardnat::quota
