#include "sim/delivery_checker.h"

#include <algorithm>

namespace shardnat::sim {

void DeliveryChecker::CheckDeliveries() {
  uint64_t& checked_count = world_.counters()["required_deliveries"];
  for (const SentPacket& packet : traffic_.packets()) {
    const Time deadline = packet.send_time + max_delay_;
    if (deadline > world_.now()) return;
    const bool has_session = deadline < packet.flow_end_time;
    if (!has_session && !packet.can_open_session) continue;
    if (packet.flow->is_lost || IsExcused(packet, !has_session)) continue;
    ++checked_count;
    if (packet.delivery_time <= deadline) continue;
    world_.ReportViolation(fmt::format(
        "{} {} of {}, sent at {}, {}", has_session ? "P1: packet" : "P6: first packet", packet.id,
        ToString(*packet.flow), FormatTime(packet.send_time),
        packet.delivery_time == kNever ? "was lost"
                                       : "arrived only at " + FormatTime(packet.delivery_time)));
  }
}

bool DeliveryChecker::IsExcused(const SentPacket& packet, bool is_first_packet) const {
  const TenantId tenant = packet.flow->key.tenant;
  return std::any_of(excuses_.begin(), excuses_.end(), [&](const Excuse& excuse) {
    return (is_first_packet || excuse.scope == Scope::kAllPackets) &&
           excuse.tenant.value_or(tenant) == tenant && packet.send_time <= excuse.end &&
           packet.send_time >= excuse.start;
  });
}

}  // namespace shardnat::sim
