#include "fabric/packet_path.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "base/check.h"
#include "fabric/copy_reader.h"
#include "fabric/handshake_copies.h"
#include "fabric/incoming_paths.h"
#include "fabric/native_recorder.h"

namespace shardnat::fabric {

using std::chrono::microseconds;

PacketPath::PacketPath(const Settings& settings, const TableSet& tables, const RouteTable& routes,
                       tunnel::DatagramBatch& output)
    : tables_(tables),
      routes_(routes),
      output_(output),
      held_datagrams_(settings.hold_queue_bytes, settings.link.max_packet_age),
      copies_(settings.hold_queue_bytes, settings.link.max_packet_age) {}

void PacketPath::ForwardDatagram(Time now, Time arrival_time, Endpoint source, Bytes datagram) {
  if (datagram.empty()) return Count(Outcome::kMalformedDatagram);  // Its address may be null.
  Verdict verdict;
  RouteFinder(*tables_.router, verdict)
      .RouteDatagram(source, datagram.data(), datagram.size(), datagram.data() + datagram.size());
  if (verdict.outcome == Outcome::kPassedToKernel) return Count(Outcome::kMalformedDatagram);
  if (verdict.is_probe) return AnswerProbe(now, source, datagram);
  if (!IsDrop(verdict.outcome)) {
    CountIncomingDatagram(*tables_.router, *tunnel::ReadHeader<tunnel::HopHeader>(datagram));
  }
  ApplyVerdict(now, arrival_time, verdict, datagram.last(verdict.body_size));
}

void PacketPath::AnswerProbe(Time now, Endpoint source, Bytes probe) {
  tunnel::Buffer echo(probe.begin(), probe.end());
  const Outcome outcome = fabric::AnswerProbe(*tables_.router, now.time_since_epoch().count(),
                                              echo.data(), echo.data() + echo.size());
  Count(outcome);
  if (outcome != Outcome::kProbeAnswered) return;
  output_.AddDatagram(source, SocketIndex::kSecondary, [&](tunnel::Buffer& buffer) {
    buffer.insert(buffer.end(), echo.begin(), echo.begin() + sizeof(tunnel::Probe));
  });
}

void PacketPath::ForwardPlainPacket(Time now, Time arrival_time, Bytes packet) {
  SHARDNAT_CHECK(packet.size() <= tables_.router->settings.tunnel_mtu);
  Verdict verdict;
  RouteFinder(*tables_.router, verdict)
      .RoutePlainPacket(packet.data(), packet.data() + packet.size(), /*is_worker=*/true);
  if (verdict.outcome == Outcome::kPassedToKernel) {
    ++unknown_prefix_count_;
    return;
  }
  ApplyVerdict(now, arrival_time, verdict,
               packet.first(std::min<size_t>(verdict.body_size, packet.size())));
}

void PacketPath::ApplyVerdict(Time now, Time arrival_time, Verdict& verdict, Bytes body) {
  if (IsDrop(verdict.outcome)) return Count(verdict.outcome);
  const Time origin_time = std::min(arrival_time, now) - microseconds(verdict.hop.age_us);
  if (now - origin_time > microseconds(tables_.router->settings.max_age_us)) {
    return Count(Outcome::kStalePacket);
  }
  if (verdict.outcome == Outcome::kForwarded) {
    verdict.hop.age_us = (now - origin_time) / 1us;
    return SendDatagram(now, verdict, body);
  }
  const bool is_held = held_datagrams_.TryAdd(
      {.origin_time = origin_time, .hop = verdict.hop, .body = {body.begin(), body.end()}});
  ++(is_held ? held_count_ : queue_full_count_);
}

void PacketPath::SendDatagram(Time now, Verdict& verdict, Bytes body) {
  RecordDatagram(tables_, tables_.GetWorkerCpuIndex(), now, body, verdict);
  Count(Outcome::kForwarded);
  output_.AddDatagram({verdict.route.address, verdict.route.port}, SocketIndex::kSecondary,
                      [&](tunnel::Buffer& buffer) {
                        const auto* header = reinterpret_cast<const uint8_t*>(&verdict.hop);
                        buffer.insert(buffer.end(), header, header + sizeof(verdict.hop));
                        buffer.insert(buffer.end(), body.begin(), body.end());
                      });
}

void PacketPath::QueueCopies(std::span<const NextHopSet::Replay> replays) {
  if (replays.empty()) return;
  absl::flat_hash_map<std::pair<NextHopIndex, tunnel::Round>, uint32_t> class_masks;
  Time start_time = kNever;
  for (const NextHopSet::Replay& replay : replays) {
    class_masks[{replay.next_hop, replay.round}] = replay.class_mask;
    start_time = std::min(start_time, replay.start_time);
  }
  CopySelection selection = SelectCopies(tables_, start_time, [&](const CopyHeader& header) {
    const auto entry = class_masks.find({header.next_hop, header.hop.round});
    return entry != class_masks.end() &&
           (entry->second >> header.hop.packet_class % tunnel::kPacketClassCount & 1) != 0;
  });
  ring_overflow_count_ += selection.is_incomplete;
  RemoveObsoleteHandshakeCopies(selection.copies);
  for (auto& [header, body] : selection.copies) {
    const Time origin_time = Time(Duration(header.send_time_ns)) - microseconds(header.hop.age_us);
    tunnel::HopHeader hop{
        .flags = tunnel::HopHeader::kCopyFlag, .slice = header.hop.slice, .path = header.hop.path};
    hop.SetType(header.hop.type);
    queue_full_count_ += !copies_.TryAdd({origin_time, hop, header.next_hop, std::move(body)});
  }
}

void PacketPath::HandleRouteChange() {
  copies_.HandleRouteChange();
  held_datagrams_.HandleRouteChange();
}

Time PacketPath::Poll(Time now) {
  // A copy is older than any datagram of its slice that is held.
  const Time copy_time =
      copies_.SendDueDatagrams(now, [&](const auto& copy) { return TrySendCopy(now, copy); });
  needs_another_poll_ = false;
  const Time held_time = held_datagrams_.SendDueDatagrams(
      now, [&](const auto& datagram) { return TrySendHeldDatagram(now, datagram); });
  return needs_another_poll_ ? now : std::min(copy_time, held_time);
}

bool PacketPath::TrySendHeldDatagram(Time now, const HeldDatagram& datagram) {
  Verdict verdict;
  RouteFinder(*tables_.router, verdict).RouteToSlice(datagram.hop, /*flow_key=*/0);
  if (verdict.outcome != Outcome::kForwarded) return false;
  SendDatagram(now, verdict, datagram.body);
  needs_another_poll_ |= verdict.wakes_worker;
  return true;
}

bool PacketPath::TrySendCopy(Time now, const HeldDatagram& copy) {
  const std::optional<Route> route =
      routes_.FindReplayRoute(copy.hop.slice, copy.previous_next_hop);
  if (!route) return false;
  Verdict verdict{.route = *route, .hop = copy.hop};
  // A shard ignores the flag, and a router must not return the copy.
  verdict.hop.flags |= tunnel::HopHeader::kDetourFlag;
  SendDatagram(now, verdict, copy.body);
  ++replayed_count_;
  return true;
}

void PacketPath::AddCounters(CounterMap& counters, CounterMap& drops) const {
  for (uint8_t number = 0; number < ToNumber(Outcome::kCount); ++number) {
    const Outcome outcome{number};
    (IsDrop(outcome) ? drops : counters)[std::string(GetName(outcome))] +=
        tables_.CountOutcomes(outcome);
  }
  counters["frames_held"] += held_count_;
  counters["frames_replayed"] += replayed_count_;
  counters["replay_ring_overflows"] += ring_overflow_count_;
  drops["hold_queue_full"] += queue_full_count_;
  drops["no_route"] += unknown_prefix_count_ + held_datagrams_.GetExpiredCount();
  drops["stale_packet"] += copies_.GetExpiredCount();
}

}  // namespace shardnat::fabric
