#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::shard {

// The first packets that hold a credit of one worker: a FIFO queue for each tenant, and the tenants
// in turns. A tenant with few packets therefore waits for one turn, however long the other queues
// are.
class FirstPacketQueue {
 public:
  struct Packet {
    TenantId tenant{};
    Time arrival_time;
    absl::InlinedVector<uint8_t, 144> datagram;  // A SYN or a typical DNS query is inline.
  };

  void PushPacket(TenantId tenant, Time arrival_time, Bytes datagram);

  bool IsEmpty() const { return turns_.empty(); }
  size_t GetByteCount() const { return byte_count_; }
  // No packet with a datagram has arrived earlier. It is exact if the packets are pushed in their
  // order of arrival, and kNever if there is none.
  Time GetEarliestArrival() const { return tickets_.empty() ? kNever : tickets_.front().min_time; }

  // Removes the oldest packet of the tenant whose turn it is. The queue must not be empty. The
  // result is valid until ReleasePackets().
  const Packet& TakePacket();
  // Gives the tenant of the last packet that was taken another turn at once.
  void RepeatTurn();
  void ReleasePackets();

 private:
  // One for each packet since the oldest that is not taken, in the order of the pushes.
  struct Ticket {
    Time min_time;  // The earliest arrival of this packet and all that follow.
    bool is_taken = false;
  };
  struct Node : Packet {
    Node* next = nullptr;  // Of its tenant.
    Ticket* ticket = nullptr;
  };

  std::deque<Node> nodes_;
  std::vector<Node*> free_nodes_;
  std::vector<Node*> taken_nodes_;
  std::deque<Node*> turns_;                            // The oldest packet of each tenant.
  absl::flat_hash_map<TenantId, Node*> newest_nodes_;  // Of the tenants in `turns_`.
  std::deque<Ticket> tickets_;
  size_t byte_count_ = 0;
};

}  // namespace shardnat::shard
