#include "sim/transit_checker.h"

#include "sim/frames.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {

TransitChecker::TransitChecker(World& world, const Options& options)
    : world_(world),
      max_age_(std::chrono::ceil<Duration>(options.shard.link.max_packet_age /
                                           (1 - options.max_clock_drift))) {}

void TransitChecker::RecordArrival(Bytes packet) {
  const std::optional<PacketId> id = FindPacketTag(packet::ParsePacket(packet));
  if (!id) return;
  Transit& transit = transits_[*id];
  transit.last_arrival_time = world_.now();
  ++transit.arrival_count;
}

void TransitChecker::RecordDatagram(Node node, MutableBytes datagram, Duration delay) {
  const Bytes packet = GetTunneledPacket(datagram);
  if (packet.empty()) return;
  const std::optional<PacketId> id = FindPacketTag(packet::ParsePacket(packet));
  const auto entry = id ? transits_.find(*id) : transits_.end();
  if (entry == transits_.end()) return;
  entry->second.network_delay += delay;
  const bool is_duplicate =
      !arrived_datagrams_.insert(ToString(node).append(AsStringView(datagram))).second;
  entry->second.arrival_count += is_duplicate;
  if (is_duplicate || delay > max_age_) duplicated_ids_.push_back(*id);
}

void TransitChecker::CheckDeparture(Bytes packet) {
  const std::optional<PacketId> id = FindPacketTag(packet::ParsePacket(packet));
  const auto entry = id ? transits_.find(*id) : transits_.end();
  if (entry == transits_.end()) return;
  Transit& transit = entry->second;
  const Duration age = world_.now() - transit.last_arrival_time - transit.network_delay;
  if (age > max_age_) {
    world_.ReportViolation(fmt::format("age: packet {} left the gateway after {}; the bound is {}",
                                       *id, FormatDuration(age), FormatDuration(max_age_)));
  }
  if (++transit.departure_count > kMaxCopyCount * transit.arrival_count) {
    world_.ReportViolation(
        fmt::format("copies: packet {} left the gateway {} times; the bound is {}", *id,
                    transit.departure_count, kMaxCopyCount));
  }
  max_departure_count_ = std::max(max_departure_count_, transit.departure_count);
}

}  // namespace shardnat::sim
