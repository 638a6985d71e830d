#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "replication/replicated_state.h"
#include "slice/arrival_times.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// What the packets of a queue wait for.
enum class WaitCause : uint32_t {
  kCreateCommit,   // The packets that have created the pending sessions, in the order of the log.
  kSessionCommit,  // The other packets of a session that is not live, in one queue for each.
  kRenewalCommit,  // One queue for each session that was overdue.
  kAdmission,      // One queue for each tenant.
  kMap,
  kReferralRecovery,
  kRelayBarrier,
  kResetBarrier,
  kRefusalBarrier,  // One queue for each reason.
  kNumberCommit,    // A packet whose connection number is not committed on its live session.
  kReleaseBudget,   // One queue for each tenant, internal to WaitQueues.
};

struct QueueKey {
  WaitCause cause = WaitCause::kMap;
  uint32_t id = 0;  // The session, tenant or reason, if `cause` has a queue for each.

  bool operator==(const QueueKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, QueueKey key) {
    return Hash::combine(std::move(hash), uint64_t{ToNumber(key.cause)} << 32 | key.id);
  }
};

enum class QueueEnd : uint8_t { kFront, kBack };

struct WaitingPacket {
  TransitPacket packet;
  QueueKey key;
  Time start_time;
  replication::LogIndex barrier = 0;
  bool is_deferred = false;  // It has left the queue `key`, and waits for the release budget.
};

// FIFO queues of packet copies under one memory limit. A tenant may add a packet only while it uses
// less memory than remains free, so a tenant with few waiting packets finds room during any flood.
//
// A released packet may cause a send, so each iteration releases a bounded number. The rest are
// deferred to later iterations, in order for each tenant and round-robin between tenants.
class WaitQueues {
 public:
  // May modify any queue. It may be stored, so it must capture no reference to a local variable.
  using ReleaseHandler = std::function<void(Time now, TransitPacket& packet)>;

  // For one iteration. A reassembled packet counts once for each fragment.
  static constexpr int kReleaseBudget = 256;

  explicit WaitQueues(size_t max_byte_count)
      : max_byte_count_(max_byte_count), free_byte_count_(max_byte_count) {}

  bool HasRoomFor(const TransitPacket& packet) const;
  void PrefetchTenant(TenantId tenant) const { tenant_byte_counts_.prefetch(tenant); }
  // Returns false, and adds nothing, unless HasRoomFor(packet).
  bool PushPacket(Time now, QueueKey key, const TransitPacket& packet,
                  replication::LogIndex barrier = 0);

  size_t GetTotalCount() const { return total_count_; }
  // Whether a packet waits for more than the commit of its session.
  bool HasOtherWaiters() const { return other_count_ > 0 || !deferred_tenants_.empty(); }
  uint32_t GetCount(QueueKey key) const {
    const Queue* queue = FindQueue(key);
    return queue == nullptr ? 0 : queue->count;
  }
  bool HasSynAwaitingAdmission(const packet::FlowKey& flow) const {
    const auto found = admission_flows_.find(flow);
    return found != admission_flows_.end() && found->second.syn_count > 0;
  }
  uint32_t CountFlowsAwaitingAdmission(TenantId tenant) const {
    const auto found = admission_flow_counts_.find(tenant);
    return found == admission_flow_counts_.end() ? 0 : found->second;
  }
  // These two return null if there is no packet.
  const WaitingPacket* GetFront(QueueKey key) const {
    const Queue* queue = FindQueue(key);
    return queue == nullptr ? nullptr : queue->front;
  }
  const WaitingPacket* GetOldest() const { return oldest_; }
  Time GetEarliestArrival() const { return arrival_times_.GetEarliestTime(); }

  // Removes one end of the non-empty queue `key` and calls `handle(TransitPacket&)`, which may
  // modify any queue.
  template <typename Handler>
  void PopPacket(QueueKey key, Handler handle, QueueEnd end = QueueEnd::kFront) {
    Node& node = TakeNode(key, end);
    DischargeNode(node);
    handle(node.packet);
    FreeNode(node);
  }

  // The same for GetOldest(), which must not be null.
  template <typename Handler>
  void PopOldestPacket(Handler handle) {
    Node& node = *oldest_;
    UnlinkNode(node);
    DischargeNode(node);
    handle(node.packet);
    FreeNode(node);
  }

  // Empties the queue `key`, and then calls `handle` for each of its packets, now or in a later
  // ReleaseDeferredPackets().
  void ReleaseAllPackets(Time now, QueueKey key, const ReleaseHandler& handle);
  // The same for the front of the non-empty queue `key`.
  void ReleaseFrontPacket(Time now, QueueKey key, const ReleaseHandler& handle) {
    ReleaseOrDeferNode(now, TakeNode(key, QueueEnd::kFront), handle);
  }
  // The same for the packets at the front whose barriers are at most `commit_index`.
  void ReleaseCommittedPackets(Time now, QueueKey key, replication::LogIndex commit_index,
                               const ReleaseHandler& handle);
  // Spends the rest of this iteration's budget, and starts the next. Returns the time of the next
  // call.
  Time ReleaseDeferredPackets(Time now);

 private:
  static constexpr size_t kInlineByteCount = 128;  // Enough for a SYN or a typical DNS query.
  static constexpr QueueKey kCreateKey{WaitCause::kCreateCommit};

  struct Node : WaitingPacket {
    absl::InlinedVector<uint8_t, kInlineByteCount> bytes;
    ReleaseHandler handler;    // Only if `is_deferred`.
    Node* next = nullptr;      // In its queue, or in the free list.
    Node* previous = nullptr;  // In its queue, unless it is the front.
    Node* older = nullptr;
    Node* newer = nullptr;
  };
  struct Queue {
    Node* front = nullptr;
    Node* back = nullptr;
    uint32_t count = 0;
  };
  struct WaitingFlow {
    uint32_t packet_count = 0;
    uint32_t syn_count = 0;
  };

  static size_t GetChargedSize(const TransitPacket& packet) {
    return sizeof(Node) + packet.view.bytes.size();
  }
  static QueueKey GetDeferredKey(TenantId tenant) {
    return {WaitCause::kReleaseBudget, ToNumber(tenant)};
  }
  static QueueKey GetCurrentKey(const Node& node) {
    return node.is_deferred ? GetDeferredKey(node.packet.header.tenant) : node.key;
  }
  // Returns null if the queue is empty.
  const Queue* FindQueue(QueueKey key) const {
    if (key == kCreateKey) return create_queue_.count > 0 ? &create_queue_ : nullptr;
    const auto found = queues_.empty() ? queues_.end() : queues_.find(key);
    return found == queues_.end() ? nullptr : &found->second;
  }
  Queue& GetQueue(QueueKey key);  // It must not be empty.
  void EraseQueue(QueueKey key);
  void LinkNode(Node& node);
  void UnlinkNode(Node& node);
  Node& TakeNode(QueueKey key, QueueEnd end);
  // `node` is in no queue, but in the age list.
  void ReleaseOrDeferNode(Time now, Node& node, const ReleaseHandler& handle);
  void ReleaseNode(Time now, Node& node, const ReleaseHandler& handle);
  // Removes `node` from the age list and from the accounting.
  void DischargeNode(Node& node);
  void FreeNode(Node& node);

  std::deque<Node> nodes_;
  Node* first_free_ = nullptr;
  Node* oldest_ = nullptr;
  Node* newest_ = nullptr;
  ArrivalTimes arrival_times_;
  Queue create_queue_;  // Every new flow passes it, and usually no other queue exists.
  absl::flat_hash_map<QueueKey, Queue> queues_;  // The others. None is empty.
  absl::flat_hash_map<TenantId, size_t> tenant_byte_counts_;
  absl::flat_hash_map<packet::FlowKey, WaitingFlow> admission_flows_;  // Each has a packet.
  absl::flat_hash_map<TenantId, uint32_t> admission_flow_counts_;
  absl::btree_set<TenantId> deferred_tenants_;  // Includes every tenant with a deferred packet.
  TenantId last_released_tenant_{};
  int release_budget_ = kReleaseBudget;
  const size_t max_byte_count_;
  size_t free_byte_count_;
  size_t total_count_ = 0;
  size_t other_count_ = 0;  // Of the causes other than kCreateCommit and kSessionCommit.
};

}  // namespace shardnat::slice
