#pragma once

#include <optional>

#include "base/node_core.h"
#include "router/router_status.h"
#include "router/share_estimator.h"
#include "wire/frame.h"

namespace shardnat::router {

// Chooses what a persistently backlogged worker drops on arrival. Otherwise its full input queues
// drop packets of all flows alike, and their retransmissions sustain the overload.
//
// It first limits SYNs, each of which would cause many more packets. If that does not end the
// backlog, it drops a growing fraction of the packets of a flood. See journal/router-overload.md.
class OverloadShedder {
 public:
  void RecordPoll(Time now, InputState input_state);

  // Unless this is true, the methods below need not be called.
  bool IsActive() const { return remaining_active_time_ > 0s; }
  // Each counts `packet`, of at least wire::kMinPacketSize bytes, and returns why to drop it, if at
  // all. `header` must have been checked against the VM's attachment.
  std::optional<RouterDrop> CheckOutbound(const wire::OutboundHeader& header, Bytes packet);
  std::optional<RouterDrop> CheckInbound(Bytes packet, int segment_count = 1);

 private:
  bool AdmitSyn(TenantId tenant);
  // `sender` identifies a part of `account`.
  std::optional<RouterDrop> CheckShare(uint64_t account, uint64_t sender, int segment_count);

  Time last_poll_time_;
  Duration backlog_duration_{};  // Without the time for which the worker did not run.
  Duration remaining_active_time_{};
  int syn_credit_ = 0;     // In packets.
  double flood_odds_ = 0;  // Dropped packets of a flood for each forwarded one.
  double flood_debt_ = 0;  // Packets of a flood that are still to be dropped.
  ShareEstimator syn_shares_;
  ShareEstimator account_shares_;
  ShareEstimator sender_shares_;  // Within the accounts that flood.
};

}  // namespace shardnat::router
