#include "slice/wait_queues.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace shardnat::slice {
namespace {

// In a table that a burst has left large, every new key is a cache miss.
void ShrinkIfSparse(auto& table) {
  constexpr size_t kMaxSlotsPerEntry = 16;
  constexpr size_t kSpareEntryCount = 64;
  if (table.capacity() > kMaxSlotsPerEntry * (table.size() + kSpareEntryCount)) table.rehash(0);
}

bool IsSynAwaitingAdmission(const WaitingPacket& waiting) {
  return waiting.key.cause == WaitCause::kAdmission && waiting.packet.view.IsInitialSyn();
}

void PrefetchNode(const auto* node) {
  if (node != nullptr) PrefetchRange(node, sizeof(*node));
}

}  // namespace

bool WaitQueues::HasRoomFor(const TransitPacket& packet) const {
  const auto found = tenant_byte_counts_.find(packet.header.tenant);
  const size_t used_byte_count = found == tenant_byte_counts_.end() ? 0 : found->second;
  return used_byte_count + GetChargedSize(packet) <= free_byte_count_;
}

bool WaitQueues::PushPacket(Time now, QueueKey key, const TransitPacket& packet,
                            replication::LogIndex barrier) {
  if (!HasRoomFor(packet)) return false;
  tenant_byte_counts_[packet.header.tenant] += GetChargedSize(packet);
  free_byte_count_ -= GetChargedSize(packet);
  ++total_count_;

  Node& node = first_free_ == nullptr ? nodes_.emplace_back()
                                      : *std::exchange(first_free_, first_free_->next);
  PrefetchNode(first_free_);
  static_cast<WaitingPacket&>(node) = {packet, key, now, barrier};
  node.bytes.resize(packet.view.bytes.size());  // assign() would copy byte by byte.
  std::copy(packet.view.bytes.begin(), packet.view.bytes.end(), node.bytes.data());
  node.packet.view.bytes = node.bytes;
  node.next = nullptr;
  node.newer = nullptr;
  node.older = std::exchange(newest_, &node);
  (node.older == nullptr ? oldest_ : node.older->newer) = &node;

  ShrinkIfSparse(queues_);
  Queue& queue = queues_[key];
  (queue.count == 0 ? queue.front : queue.back->next) = &node;
  node.previous = std::exchange(queue.back, &node);
  ++queue.count;
  if (IsSynAwaitingAdmission(node)) {
    ShrinkIfSparse(admission_syn_counts_);
    ++admission_syn_counts_[packet.GetFlow()];
  }
  return true;
}

uint32_t WaitQueues::GetCount(QueueKey key) const {
  const auto found = queues_.find(key);
  return found == queues_.end() ? 0 : found->second.count;
}

const WaitingPacket* WaitQueues::GetFront(QueueKey key) const {
  const auto found = queues_.find(key);
  return found == queues_.end() ? nullptr : found->second.front;
}

WaitQueues::Node& WaitQueues::UnlinkNode(QueueKey key, QueueEnd end) {
  const auto found = queues_.find(key);
  SHARDNAT_CHECK(found != queues_.end());
  Queue& queue = found->second;
  Node& node = end == QueueEnd::kFront ? *queue.front : *queue.back;
  if (&node == queue.front) {
    queue.front = node.next;
    PrefetchNode(queue.front);
  } else {
    queue.back = node.previous;
    queue.back->next = nullptr;
  }
  if (--queue.count == 0) queues_.erase(found);
  DischargeNode(node);
  return node;
}

WaitQueues::Node* WaitQueues::UnlinkQueue(QueueKey key) {
  const auto found = queues_.find(key);
  if (found == queues_.end()) return nullptr;
  Node* front = found->second.front;
  queues_.erase(found);
  for (Node* node = front; node != nullptr; node = node->next) DischargeNode(*node);
  return front;
}

void WaitQueues::DischargeNode(Node& node) {
  PrefetchNode(node.newer);  // Commits release packets in order of age.
  (node.older == nullptr ? oldest_ : node.older->newer) = node.newer;
  (node.newer == nullptr ? newest_ : node.newer->older) = node.older;
  tenant_byte_counts_[node.packet.header.tenant] -= GetChargedSize(node.packet);
  free_byte_count_ += GetChargedSize(node.packet);
  --total_count_;
  if (!IsSynAwaitingAdmission(node)) return;
  const auto count = admission_syn_counts_.find(node.packet.GetFlow());
  if (--count->second == 0) admission_syn_counts_.erase(count);
}

void WaitQueues::FreeNode(Node& node) {
  node.bytes.clear();
  node.next = std::exchange(first_free_, &node);
}

}  // namespace shardnat::slice
