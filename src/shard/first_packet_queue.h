#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "slice/arrival_times.h"

namespace shardnat::shard {

// The first packets that hold a credit of one worker: a FIFO queue for each tenant, and the tenants
// in turns. A tenant with few packets therefore waits for one turn, however long the other queues
// are.
class FirstPacketQueue {
 public:
  struct Packet {
    TenantId tenant{};
    Time arrival_time;
    std::vector<uint8_t> datagram;
  };

  void PushPacket(TenantId tenant, Time arrival_time, Bytes datagram);

  bool IsEmpty() const { return turns_.empty(); }
  size_t GetByteCount() const { return byte_count_; }
  // kNever if it is empty.
  Time GetEarliestArrival() const { return arrival_times_.GetEarliestTime(); }

  // Removes the oldest packet of the tenant whose turn it is. The queue must not be empty. The
  // result is valid until ReleasePackets().
  const Packet& TakePacket();
  // Gives the tenant of the last packet that was taken another turn at once.
  void RepeatTurn();
  void ReleasePackets();

 private:
  struct Node : Packet {
    Node* next = nullptr;  // Of its tenant.
  };

  std::deque<Node> nodes_;
  std::vector<Node*> free_nodes_;
  std::vector<Node*> taken_nodes_;
  std::deque<Node*> turns_;                            // The oldest packet of each tenant.
  absl::flat_hash_map<TenantId, Node*> newest_nodes_;  // Of the tenants in `turns_`.
  slice::ArrivalTimes arrival_times_;
  size_t byte_count_ = 0;
};

}  // namespace shardnat::shard
