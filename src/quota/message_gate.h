#pragma once

#include <deque>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "quota/messages.h"
#include "replication/replicated_state.h"

namespace shardnat::quota {

struct ReceivedMessage {
  SliceId source{};
  Message message;
};

// Keeps deposed owners out of the quota protocol. It drops messages from a slice's earlier epochs,
// and delays those from a new epoch until a barrier has proved that the local owner was still the
// owner after that epoch began. So a deposed ledger cannot grant to a slice's next owner, and a
// deposed account cannot report to the next ledger.
//
// Without a buddy, the store's confirmation of the ownership gives the same proof. It counts only
// if the map version is committed, because the next owner must not return to a former ledger.
class MessageGate {
 public:
  explicit MessageGate(replication::Log& log) : log_(log) {}

  // Returns `received` if it may be handled now. Otherwise queues or drops it.
  std::optional<ReceivedMessage> FilterMessage(Time now, ReceivedMessage received);
  // Returns a queued message that may be handled now, if there is one.
  std::optional<ReceivedMessage> PopMessage();
  // Forgets all peers and messages, because the map version has changed.
  void Clear();

 private:
  struct Peer {
    Epoch epoch = 0;
    replication::LogIndex barrier = 0;
    Time barrier_time;
  };

  bool IsOwnershipProved(const Peer& peer) const;

  replication::Log& log_;
  replication::LogIndex map_barrier_ = 0;
  absl::flat_hash_map<SliceId, Peer> peers_;
  std::deque<ReceivedMessage> queue_;
};

}  // namespace shardnat::quota
