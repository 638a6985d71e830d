#include "slice/wait_queues.h"

#include "base/check.h"
#include "base/prefetch.h"
#include "packet/fragmenter.h"

namespace shardnat::slice {
namespace {

bool IsSessionCommit(WaitCause cause) {
  return cause == WaitCause::kCreateCommit || cause == WaitCause::kSessionCommit;
}

void PrefetchNode(const auto* node) {
  if (node != nullptr) PrefetchRange(node, sizeof(*node));
}

}  // namespace

bool WaitQueues::HasRoomFor(const TransitPacket& packet) const {
  // No tenant uses more than all of them.
  if (max_byte_count_ + GetChargedSize(packet) <= 2 * free_byte_count_) return true;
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
  other_count_ += !IsSessionCommit(key.cause);
  arrival_times_.AddPacket(packet.header.history);

  Node& node = first_free_ == nullptr ? nodes_.emplace_back()
                                      : *std::exchange(first_free_, first_free_->next);
  PrefetchNode(first_free_);
  static_cast<WaitingPacket&>(node) = {packet, key, now, barrier};
  node.bytes.resize(packet.view.bytes.size());  // assign() would copy byte by byte.
  std::copy(packet.view.bytes.begin(), packet.view.bytes.end(), node.bytes.data());
  node.packet.view.bytes = node.bytes;
  node.newer = nullptr;
  node.older = std::exchange(newest_, &node);
  (node.older == nullptr ? oldest_ : node.older->newer) = &node;

  LinkNode(node);
  if (key.cause == WaitCause::kAdmission) {
    ShrinkIfSparse(admission_flows_);
    WaitingFlow& flow = admission_flows_[packet.GetFlow()];
    if (flow.packet_count++ == 0) ++admission_flow_counts_[packet.header.tenant];
    flow.syn_count += packet.view.IsInitialSyn();
  }
  return true;
}

void WaitQueues::EraseQueue(QueueKey key) {
  if (key == kCreateKey) {
    create_queue_ = {};
  } else {
    queues_.erase(key);
  }
}

void WaitQueues::ReleaseAllPackets(Time now, QueueKey key, const ReleaseHandler& handle) {
  const Queue* queue = FindQueue(key);
  if (queue == nullptr) return;
  Node* next = queue->front;
  EraseQueue(key);
  while (next != nullptr) ReleaseOrDeferNode(now, *std::exchange(next, next->next), handle);
}

void WaitQueues::ReleaseCommittedPackets(Time now, QueueKey key, replication::LogIndex commit_index,
                                         const ReleaseHandler& handle) {
  while (const WaitingPacket* front = GetFront(key)) {
    if (front->barrier > commit_index) break;
    ReleaseFrontPacket(now, key, handle);
  }
}

Time WaitQueues::ReleaseDeferredPackets(Time now) {
  while (release_budget_ > 0 && !deferred_tenants_.empty()) {
    auto tenant = deferred_tenants_.upper_bound(last_released_tenant_);
    if (tenant == deferred_tenants_.end()) tenant = deferred_tenants_.begin();
    last_released_tenant_ = *tenant;
    const QueueKey key = GetDeferredKey(*tenant);
    if (GetCount(key) == 0) {
      deferred_tenants_.erase(tenant);
    } else {
      Node& node = TakeNode(key, QueueEnd::kFront);
      ReleaseNode(now, node, std::exchange(node.handler, nullptr));
    }
  }
  release_budget_ = kReleaseBudget;
  return deferred_tenants_.empty() ? kNever : now;
}

void WaitQueues::ReleaseOrDeferNode(Time now, Node& node, const ReleaseHandler& handle) {
  const TenantId tenant = node.packet.header.tenant;
  // While any tenant has a backlog, the budget is spent in turns.
  if (release_budget_ > 0 && deferred_tenants_.empty()) return ReleaseNode(now, node, handle);
  node.is_deferred = true;
  node.handler = handle;
  LinkNode(node);
  deferred_tenants_.insert(tenant);
}

void WaitQueues::ReleaseNode(Time now, Node& node, const ReleaseHandler& handle) {
  release_budget_ -= packet::EstimateFragmentCount(node.packet.view);
  DischargeNode(node);
  handle(now, node.packet);
  FreeNode(node);
}

void WaitQueues::LinkNode(Node& node) {
  const QueueKey key = GetCurrentKey(node);
  if (key != kCreateKey) ShrinkIfSparse(queues_);
  Queue& queue = key == kCreateKey ? create_queue_ : queues_[key];
  node.next = nullptr;
  (queue.count == 0 ? queue.front : queue.back->next) = &node;
  node.previous = std::exchange(queue.back, &node);
  ++queue.count;
}

void WaitQueues::UnlinkNode(Node& node) {
  Queue& queue = GetQueue(GetCurrentKey(node));
  if (&node == queue.front) {
    queue.front = node.next;
    PrefetchNode(queue.front);
  } else {
    node.previous->next = node.next;
    (node.next == nullptr ? queue.back : node.next->previous) = node.previous;
  }
  if (--queue.count == 0) EraseQueue(GetCurrentKey(node));
}

WaitQueues::Queue& WaitQueues::GetQueue(QueueKey key) {
  const Queue* queue = FindQueue(key);
  SHARDNAT_CHECK(queue != nullptr);
  return const_cast<Queue&>(*queue);
}

WaitQueues::Node& WaitQueues::TakeNode(QueueKey key, QueueEnd end) {
  const Queue& queue = GetQueue(key);
  Node& node = end == QueueEnd::kFront ? *queue.front : *queue.back;
  UnlinkNode(node);
  return node;
}

void WaitQueues::DischargeNode(Node& node) {
  PrefetchNode(node.newer);  // Commits release packets in order of age.
  (node.older == nullptr ? oldest_ : node.older->newer) = node.newer;
  (node.newer == nullptr ? newest_ : node.newer->older) = node.older;
  tenant_byte_counts_[node.packet.header.tenant] -= GetChargedSize(node.packet);
  free_byte_count_ += GetChargedSize(node.packet);
  --total_count_;
  other_count_ -= !IsSessionCommit(node.key.cause);
  arrival_times_.RemovePacket(node.packet.header.history);
  if (node.key.cause != WaitCause::kAdmission) return;
  const auto flow = admission_flows_.find(node.packet.GetFlow());
  flow->second.syn_count -= node.packet.view.IsInitialSyn();
  if (--flow->second.packet_count > 0) return;
  admission_flows_.erase(flow);
  --admission_flow_counts_[node.packet.header.tenant];
}

void WaitQueues::FreeNode(Node& node) {
  node.bytes.clear();
  node.next = std::exchange(first_free_, &node);
}

}  // namespace shardnat::slice
