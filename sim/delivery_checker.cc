#include "sim/delivery_checker.h"

#include <algorithm>

namespace shardnat::sim {
namespace {

bool IsUndeliveredFirstPacket(const SentPacket& packet) {
  return packet.can_open_session && packet.delivery_time == kNever;
}

}  // namespace

uint64_t CountUndeliveredFirstPackets(const Traffic& traffic) {
  return std::ranges::count_if(traffic.packets(), IsUndeliveredFirstPacket);
}

uint64_t SumRefusals(const CounterMap& counters) {
  uint64_t total = 0;
  for (const auto& [name, count] : counters) {
    if (name.starts_with("shard.refused.")) total += count;
  }
  return total;
}

void DeliveryChecker::CheckRefusalCount(const CounterMap& counters) {
  const uint64_t refusal_count = SumRefusals(counters);
  const uint64_t undelivered_count = CountUndeliveredFirstPackets(traffic_);
  if (refusal_count <= undelivered_count + excused_refusals_.size()) return;
  world_.ReportViolation(
      fmt::format("P4: the shards counted {} refusals, but only {} first packets were lost",
                  refusal_count, undelivered_count));
}

void DeliveryChecker::CheckRefusalsPerFlow(std::span<const packet::FlowKey> refused_flows) {
  absl::flat_hash_map<packet::FlowKey, int> uncounted_losses;
  for (const SentPacket& packet : traffic_.packets()) {
    if (IsUndeliveredFirstPacket(packet)) ++uncounted_losses[packet.flow->key];
  }
  for (const packet::FlowKey& flow : excused_refusals_) ++uncounted_losses[flow];
  for (const packet::FlowKey& flow : refused_flows) {
    if (--uncounted_losses[flow] >= 0) continue;
    world_.ReportViolation(fmt::format(
        "P4: the shards counted more refusals of {} than it lost first packets", ToString(flow)));
  }
}

void DeliveryChecker::CheckDeliveries(std::span<const packet::FlowKey> refused_flows) {
  absl::flat_hash_map<packet::FlowKey, int> unused_refusals;
  for (const packet::FlowKey& flow : refused_flows) ++unused_refusals[flow];
  uint64_t& checked_count = world_.counters()["required_deliveries"];
  uint64_t& late_count = world_.counters()["packets_delayed_at_failures"];
  for (const SentPacket& packet : traffic_.packets()) {
    const Time deadline = packet.send_time + max_delay_;
    if (deadline > world_.now()) return;
    const bool has_session = deadline < packet.flow_end_time;
    if (!has_session && !packet.can_open_session) continue;
    // A router replays only the RST. See fabric/handshake_copies.h.
    if (packet.is_handshake_ack && packet.flow->has_stranded_reset) continue;
    const Limit* limit = has_session ? nullptr : FindLimit(packet.flow->key.tenant);
    if (packet.flow->is_lost || packet.IsLostAtFailure() ||
        IsExcused(packet, !has_session, limit != nullptr ? limit->max_wait : 0s)) {
      continue;
    }
    ++checked_count;
    if (packet.delivery_time <= deadline) continue;
    if (limit != nullptr) {
      // A refusal is counted at the end of the wait, which the packet's way to its slice precedes.
      if (std::min(packet.delivery_time, world_.now()) <= deadline + limit->max_wait) continue;
      if (packet.delivery_time == kNever && --unused_refusals[packet.flow->key] >= 0) continue;
    }
    // A stranded original arrives late if its paused node resumes, and otherwise never.
    if (packet.needs_retry) {
      ++late_count;
      continue;
    }
    world_.ReportViolation(fmt::format(
        "{} {} of {}, sent at {}, {}", has_session ? "P1: packet" : "P6: first packet", packet.id,
        ToString(*packet.flow), FormatTime(packet.send_time),
        packet.delivery_time == kNever ? "was lost"
                                       : "arrived only at " + FormatTime(packet.delivery_time)));
  }
}

const DeliveryChecker::Limit* DeliveryChecker::FindLimit(TenantId tenant) const {
  const auto found = std::ranges::find_if(
      limits_, [&](const Limit& limit) { return limit.tenant.value_or(tenant) == tenant; });
  return found == limits_.end() ? nullptr : &*found;
}

bool DeliveryChecker::IsExcused(const SentPacket& packet, bool is_first_packet,
                                Duration max_wait) const {
  const TenantId tenant = packet.flow->key.tenant;
  return std::any_of(excuses_.begin(), excuses_.end(), [&](const Excuse& excuse) {
    return (is_first_packet || excuse.scope == Scope::kAllPackets) &&
           excuse.tenant.value_or(tenant) == tenant && packet.send_time <= excuse.end &&
           packet.send_time + max_wait >= excuse.start;
  });
}

}  // namespace shardnat::sim
