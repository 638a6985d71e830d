#include "shard/first_packet_queue.h"

#include "base/check.h"

namespace shardnat::shard {
namespace {

// A larger buffer is freed after its use, so that idle nodes keep little memory.
constexpr size_t kMaxRetainedByteCount = 256;

}  // namespace

void FirstPacketQueue::PushPacket(TenantId tenant, Time arrival_time, Bytes datagram) {
  if (free_nodes_.empty()) free_nodes_.push_back(&nodes_.emplace_back());
  Node& node = *free_nodes_.back();
  free_nodes_.pop_back();
  node.tenant = tenant;
  node.arrival_time = arrival_time;
  node.datagram.assign(datagram.begin(), datagram.end());
  node.next = nullptr;
  byte_count_ += datagram.size();
  arrival_times_.AddPacket({.arrival_time = arrival_time});
  if (Node* previous = std::exchange(newest_nodes_[tenant], &node)) {
    previous->next = &node;
  } else {
    turns_.push_back(&node);
  }
}

const FirstPacketQueue::Packet& FirstPacketQueue::TakePacket() {
  SHARDNAT_CHECK(!IsEmpty());
  Node& node = *turns_.front();
  turns_.pop_front();
  if (node.next != nullptr) {
    turns_.push_back(node.next);
  } else {
    newest_nodes_.erase(node.tenant);
  }
  byte_count_ -= node.datagram.size();
  arrival_times_.RemovePacket({.arrival_time = node.arrival_time});
  taken_nodes_.push_back(&node);
  return node;
}

void FirstPacketQueue::RepeatTurn() {
  if (taken_nodes_.back()->next == nullptr) return;
  turns_.push_front(turns_.back());
  turns_.pop_back();
}

void FirstPacketQueue::ReleasePackets() {
  for (Node* node : taken_nodes_) {
    if (node->datagram.capacity() > kMaxRetainedByteCount) node->datagram = std::vector<uint8_t>();
    free_nodes_.push_back(node);
  }
  taken_nodes_.clear();
}

}  // namespace shardnat::shard
