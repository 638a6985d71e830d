#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/counters.h"
#include "shard/host_output.h"
#include "shard/shard_status.h"
#include "tunnel/close_notice.h"

namespace shardnat::shard {

// Collects the acks of all of a worker's slices for up to tunnel::kMaxCloseAckDelay, and sends them
// in one message for each host. A datagram costs the worker more than a session's end.
class CloseAckSender {
 public:
  // The references must outlive the object.
  CloseAckSender(const VmDirectory& vms, HostOutput& hosts, Counters<ShardDrop>& drops)
      : vms_(vms), hosts_(hosts), drops_(drops) {}

  void QueueAcks(std::span<const tunnel::CloseAck> acks);
  // Call it every few milliseconds.
  void SendDueAcks(Time now);

 private:
  // The hosts are hashed into groups, which take turns at a steady pace.
  static constexpr size_t kGroupCount = 128;
  static constexpr Duration kTurnInterval = Duration(tunnel::kMaxCloseAckDelay) / kGroupCount;

  struct AddressedAck {
    uint64_t host = 0;  // See fastpath::PackEndpoint().
    tunnel::CloseAck ack;
  };

  // Sends and removes all of `acks`.
  void SendGroup(Time now, std::vector<AddressedAck>& acks);

  const VmDirectory& vms_;
  HostOutput& hosts_;
  Counters<ShardDrop>& drops_;
  std::array<std::vector<AddressedAck>, kGroupCount> groups_;
  size_t next_group_ = 0;
  Time next_turn_time_ = Time::min();
  std::vector<tunnel::CloseAck> message_;
};

}  // namespace shardnat::shard
