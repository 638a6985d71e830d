#include "shard/first_packet_queue.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace shardnat::shard {

void FirstPacketQueue::PushPacket(TenantId tenant, Time arrival_time, Bytes datagram) {
  if (free_nodes_.empty()) free_nodes_.push_back(&nodes_.emplace_back());
  Node& node = *free_nodes_.back();
  free_nodes_.pop_back();
  node.tenant = tenant;
  node.arrival_time = arrival_time;
  node.datagram.resize(datagram.size());  // assign() would copy byte by byte.
  std::copy(datagram.begin(), datagram.end(), node.datagram.data());
  node.next = nullptr;
  byte_count_ += datagram.size();
  const Time min_time = datagram.empty() ? kNever : arrival_time;
  // Several CPUs fill the fast path's queue, so a few packets are out of order.
  for (auto ticket = tickets_.rbegin(); ticket != tickets_.rend() && ticket->min_time > min_time;
       ++ticket) {
    ticket->min_time = min_time;
  }
  node.ticket = &tickets_.emplace_back(Ticket{min_time});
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
    PrefetchRange(node.next, sizeof(Node));
    turns_.push_back(node.next);
  } else {
    newest_nodes_.erase(node.tenant);
  }
  byte_count_ -= node.datagram.size();
  node.ticket->is_taken = true;
  while (!tickets_.empty() && tickets_.front().is_taken) tickets_.pop_front();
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
    node->datagram.clear();  // It frees a large buffer.
    free_nodes_.push_back(node);
  }
  taken_nodes_.clear();
}

}  // namespace shardnat::shard
