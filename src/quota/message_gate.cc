#include "quota/message_gate.h"

#include <utility>

namespace shardnat::quota {
namespace {

// Senders retransmit, so the oldest message is dropped beyond this count.
constexpr size_t kMaxQueuedMessageCount = 1024;

}  // namespace

std::optional<ReceivedMessage> MessageGate::FilterMessage(Time now, ReceivedMessage received) {
  Peer& peer = peers_[received.source];
  const Epoch epoch = received.message.header.epoch;
  if (epoch < peer.epoch) return std::nullopt;
  if (epoch > peer.epoch) peer = {epoch, log_.AppendBarrier(), now};
  if (IsOwnershipProved(peer)) return received;
  if (queue_.size() == kMaxQueuedMessageCount) queue_.pop_front();
  queue_.push_back(std::move(received));
  return std::nullopt;
}

std::optional<ReceivedMessage> MessageGate::PopMessage() {
  if (queue_.empty() || !IsOwnershipProved(peers_[queue_.front().source])) return std::nullopt;
  ReceivedMessage received = std::move(queue_.front());
  queue_.pop_front();
  return received;
}

bool MessageGate::IsOwnershipProved(const Peer& peer) const {
  const replication::LogIndex commit_index = log_.GetCommitIndex();
  return peer.barrier <= commit_index ||
         (map_barrier_ <= commit_index && peer.barrier_time < log_.GetConfirmationTime());
}

void MessageGate::Clear() {
  map_barrier_ = log_.AppendBarrier();
  peers_.clear();
  queue_.clear();
}

}  // namespace shardnat::quota
