#include "router/overload_shedder.h"

#include <algorithm>
#include <cmath>

#include "packet/packet_view.h"

namespace shardnat::router {
namespace {

// A longer time between two polls was a stall, which says nothing about the load.
constexpr Duration kMaxIterationTime = 5ms;
// The buffers absorb a shorter backlog, such as the one after a stall.
constexpr Duration kMinBacklogToActivate = 200ms;
// While the shedder is active, a shorter backlog suffices.
constexpr Duration kMinBacklogToShed = 10ms;
constexpr Duration kActiveTime = 1s;

// The rate of SYNs that is always admitted. If bulk transfers saturate the worker, refusing their
// few SYNs would gain nothing.
constexpr int kPacketsPerSyn = 64;
constexpr int kMaxSynCredit = 64 * kPacketsPerSyn;
// Only for the tenants that send fewer SYNs than the average.
constexpr int kReservedSynCredit = kMaxSynCredit / 2;

constexpr Duration kMinBacklogToShedFlood = 400ms;
constexpr double kMinFloodFraction = 0.25;
// TCP slows down at the lowest odds, so only an unresponsive sender reaches the highest.
constexpr double kMinFloodOdds = 1.0 / 4096;
constexpr double kMaxFloodOdds = 32;
constexpr std::chrono::duration<double> kOddsDoublingTime = 25ms;

}  // namespace

void OverloadShedder::RecordPoll(Time now, InputState input_state) {
  const Duration elapsed = now - std::exchange(last_poll_time_, now);
  backlog_duration_ = input_state == InputState::kDrained
                          ? 0s
                          : backlog_duration_ + std::min(elapsed, kMaxIterationTime);
  remaining_active_time_ -= std::min(elapsed, remaining_active_time_);
  const bool is_overloaded =
      backlog_duration_ >= (IsActive() ? kMinBacklogToShed : kMinBacklogToActivate);
  if (is_overloaded) remaining_active_time_ = kActiveTime;

  if (flood_odds_ > 0) {
    const Duration growth_time = is_overloaded ? std::min(elapsed, kMaxIterationTime) : -elapsed;
    flood_odds_ = std::min(flood_odds_ * std::exp2(growth_time / kOddsDoublingTime), kMaxFloodOdds);
    if (flood_odds_ < kMinFloodOdds) flood_odds_ = flood_debt_ = 0;
  } else if (backlog_duration_ >= kMinBacklogToShedFlood) {
    flood_odds_ = kMinFloodOdds;
  }
  if (!IsActive()) return;
  for (ShareEstimator* shares : {&syn_shares_, &account_shares_, &sender_shares_}) {
    shares->AdvanceTime(now);
  }
}

std::optional<RouterDrop> OverloadShedder::CheckOutbound(const wire::OutboundHeader& header,
                                                         Bytes packet) {
  const packet::PacketView view = packet::ParsePacket(packet);
  if (view.kind != packet::PacketKind::kTcp || !view.IsInitialSyn()) {
    return CheckShare(ToNumber(header.tenant), ToNumber(header.vm), /*segment_count=*/1);
  }
  if (AdmitSyn(header.tenant)) return std::nullopt;
  return RouterDrop::kOverloadSyn;
}

std::optional<RouterDrop> OverloadShedder::CheckInbound(Bytes packet, int segment_count) {
  return CheckShare(packet::ipv4::GetSourceAddress(packet).value,
                    packet::ipv4::GetAddressPair(packet), segment_count);
}

bool OverloadShedder::AdmitSyn(TenantId tenant) {
  const Share share = syn_shares_.CountFrame(ToNumber(tenant));
  if (backlog_duration_ < kMinBacklogToShed) return true;
  if (syn_credit_ < kPacketsPerSyn + (share == Share::kBelowAverage ? 0 : kReservedSynCredit)) {
    return false;
  }
  syn_credit_ -= kPacketsPerSyn;
  return true;
}

std::optional<RouterDrop> OverloadShedder::CheckShare(uint64_t account, uint64_t sender,
                                                      int segment_count) {
  syn_credit_ = std::min(syn_credit_ + segment_count, kMaxSynCredit);
  account_shares_.CountFrame(account);
  if (account_shares_.GetFraction(account) < kMinFloodFraction ||
      sender_shares_.CountFrame(sender) == Share::kBelowAverage) {
    return std::nullopt;
  }
  if (flood_debt_ < 1) {
    flood_debt_ += flood_odds_;
    return std::nullopt;
  }
  --flood_debt_;
  return RouterDrop::kOverloadFlood;
}

}  // namespace shardnat::router
