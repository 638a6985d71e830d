#pragma once

#include <optional>

#include "base/node_core.h"
#include "router/router_status.h"
#include "router/share_estimator.h"
#include "router/vm_rate_limits.h"
#include "wire/frame.h"

namespace shardnat::router {

// Chooses what a persistently backlogged worker drops on arrival. Otherwise its full input queues
// drop packets of all flows alike, and their retransmissions sustain the overload.
//
// It first limits SYNs, each of which would cause many more packets. If that does not end the
// backlog, it drops a few packets of the busiest senders, which slows TCP. If that fails too, it
// drops most of a flood, and has its VMs limited. See journal/router-overload.md.
class OverloadShedder {
 public:
  // Whether the driver knows that an input queue has used much of its buffer.
  void SetQueueLong(bool is_long) { is_queue_long_ = is_long; }
  void RecordPoll(Time now, InputState input_state);

  // Whether any packet may be dropped.
  bool IsActive() const { return tokens_per_syn_ > 0 || vm_limits_.HasLimits(); }
  // Each counts `packet`, of at least wire::kMinPacketSize bytes, and returns why to drop it, if at
  // all. `header` must have been checked against the VM's attachment.
  std::optional<RouterDrop> CheckOutbound(const wire::OutboundHeader& header, Bytes packet) {
    ++packet_count_;
    return IsActive() ? ShedOutbound(header, packet) : std::nullopt;
  }
  std::optional<RouterDrop> CheckInbound(Bytes packet, int segment_count) {
    packet_count_ += segment_count;
    return IsActive() ? ShedInbound(packet, segment_count) : std::nullopt;
  }

  VmRateLimits& GetVmLimits() { return vm_limits_; }

 private:
  enum class SenderClass : uint8_t { kQuiet, kBusy, kFlooding };

  std::optional<RouterDrop> ShedOutbound(const wire::OutboundHeader& header, Bytes packet);
  std::optional<RouterDrop> ShedInbound(Bytes packet, int segment_count);
  void IncreaseShedding(Duration duration);
  void DecreaseShedding(Duration duration);
  // Counts a packet of `sender` and of its whole account.
  SenderClass ClassifySender(ShareEstimator::Sender sender);
  bool ShouldDrop(SenderClass sender_class);
  void AddSynTokens(int packet_count);
  bool AdmitSyn(TenantId tenant);

  bool is_queue_long_ = false;
  Time last_poll_time_;
  int64_t packet_count_ = 0;     // Since the last poll.
  Duration packet_time_{};       // How long the recent packets can still occupy the worker.
  Duration backlog_duration_{};  // Only the time that packets can have taken.
  double tokens_per_syn_ = 0;    // 0 while SYNs are not limited.
  int syn_token_count_ = 0;
  double drop_odds_ = 0;  // Dropped packets of a flood for each forwarded one.
  // The sums of the drop probabilities since each class's last drop.
  double busy_probability_sum_ = 0;
  double flood_probability_sum_ = 0;
  ShareEstimator syn_shares_;
  ShareEstimator account_shares_;
  ShareEstimator sender_shares_;  // Within the busy accounts.
  VmRateLimits vm_limits_;
};

}  // namespace shardnat::router
