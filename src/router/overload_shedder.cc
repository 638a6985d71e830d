#include "router/overload_shedder.h"

#include <algorithm>
#include <cmath>

#include "packet/packet_view.h"

namespace shardnat::router {
namespace {

using Seconds = std::chrono::duration<double>;

// More time between two polls was a stall or control work, which shedding would not shorten.
constexpr Duration kMaxTimePerPacket = 20us;
constexpr Duration kMaxIterationTime = 5ms;
// The buffers absorb a shorter backlog, such as the one after a stall.
constexpr Duration kMinBacklogToActivate = 200ms;
// The queue of a worker that barely keeps up stays short. That of a device has an unknown length.
constexpr Duration kMinBacklogWithoutLongQueue = 1s;
// While the shedder is active, a shorter backlog suffices.
constexpr Duration kMinBacklogToShed = 20ms;

// A SYN takes several tokens from a bucket, and any other packet adds one. That number falls
// slowly, because a connection causes most of its load long after its SYN.
constexpr double kInitialTokensPerSyn = 8;
constexpr Seconds kTokensPerSynDoublingTime = 50ms;
constexpr Seconds kTokensPerSynHalvingTime = 150ms;
// If bulk transfers cause the backlog, refusing their few SYNs would gain nothing.
constexpr double kMaxTokensPerSyn = 64;
// Bulk transfers have slowed down before a backlog is this long.
constexpr Duration kMinSevereBacklog = 600ms;
constexpr double kMaxSevereTokensPerSyn = 1024;
constexpr int kMaxSynTokenCount = 4096;
// Only for the tenants that send fewer SYNs than the average.
constexpr int kReservedSynTokenCount = kMaxSynTokenCount / 2;

constexpr Duration kMinBacklogToDrop = 400ms;
// TCP slows down at the lowest odds, so only an unresponsive sender reaches the highest.
constexpr double kMinOdds = 1.0 / 4096;
constexpr double kMaxBusyOdds = 1.0 / 64;
constexpr double kMinOddsToLimitVms = 1.0 / 8;
constexpr double kMaxFloodOdds = 32;
constexpr Seconds kOddsDoublingTime = 20ms;
constexpr double kMinFloodFraction = 0.25;

}  // namespace

void OverloadShedder::RecordPoll(Time now, InputState input_state) {
  const Duration elapsed = now - std::exchange(last_poll_time_, now);
  packet_time_ = std::min(packet_time_ + std::exchange(packet_count_, 0) * kMaxTimePerPacket,
                          kMaxIterationTime);
  const Duration run_time = std::min(elapsed, packet_time_);
  packet_time_ -= run_time;
  backlog_duration_ = input_state == InputState::kDrained ? 0s : backlog_duration_ + run_time;
  const Duration activation_backlog =
      is_queue_long_ ? kMinBacklogToActivate : kMinBacklogWithoutLongQueue;
  const bool is_overloaded =
      backlog_duration_ >= (IsActive() ? kMinBacklogToShed : activation_backlog);
  if (is_overloaded) {
    if (!IsActive()) backlog_duration_ = kMinBacklogToActivate;  // The later steps count from here.
    IncreaseShedding(run_time);
  } else if (IsActive()) {
    DecreaseShedding(elapsed);
  }

  using enum VmRateLimits::Pressure;
  const VmRateLimits::Pressure pressure = drop_odds_ >= kMinOddsToLimitVms ? kFlood : kBacklog;
  vm_limits_.RecordPoll(now, is_overloaded ? pressure : kNone);
  if (!IsActive()) return;
  for (ShareEstimator* shares : {&syn_shares_, &account_shares_, &sender_shares_}) {
    shares->AdvanceTime(now);
  }
}

std::optional<RouterDrop> OverloadShedder::ShedOutbound(const wire::OutboundHeader& header,
                                                        Bytes packet) {
  const SenderClass sender_class =
      ClassifySender({wire::GetAccount(header.tenant), ToNumber(header.vm)});
  vm_limits_.CountPacket(header.vm, sender_class == SenderClass::kFlooding);
  const packet::PacketView view = packet::ParsePacket(packet);
  if (view.kind == packet::PacketKind::kTcp && view.IsInitialSyn()) {
    if (AdmitSyn(header.tenant)) return std::nullopt;
    return header.is_repeated_syn != 0 ? RouterDrop::kOverloadRepeatedSyn
                                       : RouterDrop::kOverloadSyn;
  }
  AddSynTokens(1);
  if (ShouldDrop(sender_class)) return RouterDrop::kOverloadFlood;
  return std::nullopt;
}

std::optional<RouterDrop> OverloadShedder::ShedInbound(Bytes packet, int segment_count) {
  AddSynTokens(segment_count);
  const SenderClass sender_class =
      ClassifySender({wire::GetAccount(packet::ipv4::GetSourceAddress(packet)),
                      packet::ipv4::GetDestinationAddress(packet).value});
  if (ShouldDrop(sender_class)) return RouterDrop::kOverloadFlood;
  return std::nullopt;
}

void OverloadShedder::IncreaseShedding(Duration duration) {
  const double max_tokens_per_syn =
      backlog_duration_ < kMinSevereBacklog ? kMaxTokensPerSyn : kMaxSevereTokensPerSyn;
  if (tokens_per_syn_ == 0) syn_token_count_ = kMaxSynTokenCount;
  if (tokens_per_syn_ < max_tokens_per_syn) {
    tokens_per_syn_ = std::clamp(tokens_per_syn_ * std::exp2(duration / kTokensPerSynDoublingTime),
                                 kInitialTokensPerSyn, max_tokens_per_syn);
  }
  if (drop_odds_ > 0 || backlog_duration_ >= kMinBacklogToDrop) {
    drop_odds_ =
        std::clamp(drop_odds_ * std::exp2(duration / kOddsDoublingTime), kMinOdds, kMaxFloodOdds);
  }
}

void OverloadShedder::DecreaseShedding(Duration duration) {
  tokens_per_syn_ *= std::exp2(-duration / kTokensPerSynHalvingTime);
  if (tokens_per_syn_ < 1) tokens_per_syn_ = 0;
  drop_odds_ *= std::exp2(-duration / kOddsDoublingTime);
  if (drop_odds_ < kMinOdds) drop_odds_ = 0;
}

OverloadShedder::SenderClass OverloadShedder::ClassifySender(ShareEstimator::Sender sender) {
  const bool is_busy = account_shares_.CountFrame({sender.account}) != Share::kBelowAverage;
  const bool is_flooding = account_shares_.GetFraction({sender.account}) >= kMinFloodFraction;
  if (!(is_busy || is_flooding) || sender_shares_.CountFrame(sender) == Share::kBelowAverage) {
    return SenderClass::kQuiet;
  }
  return is_flooding ? SenderClass::kFlooding : SenderClass::kBusy;
}

bool OverloadShedder::ShouldDrop(SenderClass sender_class) {
  if (sender_class == SenderClass::kQuiet) return false;
  const bool is_flooding = sender_class == SenderClass::kFlooding;
  const double odds = is_flooding ? drop_odds_ : std::min(drop_odds_, kMaxBusyOdds);
  double& probability_sum = is_flooding ? flood_probability_sum_ : busy_probability_sum_;
  probability_sum += odds / (1 + odds);
  if (probability_sum < 1) return false;
  --probability_sum;
  return true;
}

void OverloadShedder::AddSynTokens(int packet_count) {
  syn_token_count_ = std::min(syn_token_count_ + packet_count, kMaxSynTokenCount);
}

bool OverloadShedder::AdmitSyn(TenantId tenant) {
  const Share share = syn_shares_.CountFrame({wire::GetAccount(tenant)});
  if (tokens_per_syn_ == 0) return true;
  const int token_count = static_cast<int>(tokens_per_syn_);
  if (syn_token_count_ < token_count + (share == Share::kBelowAverage ? 0 : kReservedSynTokenCount))
    return false;
  syn_token_count_ -= token_count;
  return true;
}

}  // namespace shardnat::router
