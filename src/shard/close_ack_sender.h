#pragma once

#include <span>
#include <vector>

#include "base/counters.h"
#include "shard/host_output.h"
#include "shard/shard_status.h"
#include "tunnel/close_notice.h"

namespace shardnat::shard {

// Merges the acks of all of a worker's slices into one message for each host. A host sends the
// notices of all its VMs together, and a datagram costs the worker more than a session's end.
class CloseAckSender {
 public:
  // The references must outlive the object.
  CloseAckSender(const VmDirectory& vms, HostOutput& hosts, Counters<ShardDrop>& drops)
      : vms_(vms), hosts_(hosts), drops_(drops) {}

  void QueueAcks(std::span<const tunnel::CloseAck> acks) {
    queued_acks_.insert(queued_acks_.end(), acks.begin(), acks.end());
  }
  void SendQueuedAcks(Time now);

 private:
  struct AddressedAck {
    uint64_t host = 0;   // See fastpath::PackEndpoint().
    uint32_t index = 0;  // In `queued_acks_`.

    auto operator<=>(const AddressedAck&) const = default;
  };

  const VmDirectory& vms_;
  HostOutput& hosts_;
  Counters<ShardDrop>& drops_;
  std::vector<tunnel::CloseAck> queued_acks_;
  std::vector<AddressedAck> addressed_acks_;
  std::vector<tunnel::CloseAck> message_;
};

}  // namespace shardnat::shard
