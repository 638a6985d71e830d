#include "slice/lookup.h"

#include <algorithm>

#include "slice/close_notices.h"

namespace shardnat::slice {
namespace {

static_assert(tunnel::kMaxRouteLength >= placement::kMaxPreviousHolderCount);

bool CanCauseReset(const packet::PacketView& view) {
  return view.kind == packet::PacketKind::kTcp && !view.HasTcpFlag(packet::tcp::kRst);
}

// Addresses `header` to the first slice of the non-empty `route`.
void SetRoute(std::span<const SliceId> route, PacketHeader& header) {
  header.slice = route.front();
  header.route = {};
  std::copy(route.begin() + 1, route.end(), header.route.begin());
  header.route_length = route.size() - 1;
  ++header.hop_count;
}

LookupStep ReportMiss(PacketHeader next_header) {
  if ((next_header.flags & kNeedsConfirmation) != 0) {
    return {LookupAction::kRelayAfterBarrier, next_header};
  }
  next_header.flags |= kHasUnconfirmedMiss;
  return {LookupAction::kRelay, next_header};
}

LookupStep StartPass(SliceId slice, const placement::PlacementMap& map, MapVersion version_floor,
                     const HolderSummaries& summaries, const TransitPacket& packet,
                     bool is_repetition) {
  const packet::FlowKey flow = packet.GetFlow();
  const placement::Bucket bucket =
      map.GetBucket(flow.tenant, flow.inside.address, flow.remote.address);
  const SliceId home = map.GetHome(bucket);
  placement::HolderList holders = map.GetPreviousHolders(bucket);
  if (home == slice) {
    const auto lacks_flow = [&](SliceId holder) { return !summaries.MayHaveFlow(holder, flow); };
    holders.erase(std::remove_if(holders.begin(), holders.end(), lacks_flow), holders.end());
  }
  if (home == slice && holders.empty()) {
    if (map.version() < version_floor) return {LookupAction::kWaitForMap};
    return ConcludeNoSession(packet);
  }

  PacketHeader header = packet.header;
  header.map_version = map.version();
  header.flags = 0;
  if (home == slice) {
    if (is_repetition || packet.view.IsInitialSyn()) {
      header.flags |= kNeedsConfirmation;
      if (map.GetRemovalVersion(bucket) != 0) header.flags |= kHolderNeedsMap;
    }
    if (!packet.IsRelayed()) header.flags |= kHostSentToHome;
  } else if (packet.view.IsInitialSyn() && !holders.empty()) {
    holders.clear();
    header.flags |= kHasUnconfirmedMiss;
  }

  absl::InlinedVector<SliceId, placement::kMaxPreviousHolderCount + 1> route;
  std::remove_copy(holders.begin(), holders.end(), std::back_inserter(route), slice);
  const bool is_holder = route.size() < holders.size();
  route.push_back(home);
  SetRoute(route, header);
  if (is_holder) return ReportMiss(header);
  return {.action = LookupAction::kRelay, .next_header = header, .is_repetition = is_repetition};
}

}  // namespace

LookupStep ConcludeNoSession(const TransitPacket& packet) {
  if (packet.IsCopy()) return {LookupAction::kDropCopy};
  if (packet.CanOpenSession()) return {LookupAction::kAdmit};
  if (ReadCloseNotice(packet)) return {LookupAction::kAckAfterBarrier};
  return {CanCauseReset(packet.view) ? LookupAction::kResetAfterBarrier
                                     : LookupAction::kDropWithoutSession};
}

LookupStep PlanLookupStep(SliceId slice, const placement::PlacementMap* map,
                          MapVersion version_floor, const HolderSummaries& summaries,
                          const TransitPacket& packet) {
  const PacketHeader& header = packet.header;
  if (header.hop_count >= kMaxHopCount) return {LookupAction::kDropAtHopLimit};

  const bool is_restart =
      packet.IsRelayed() && map != nullptr && header.map_version < map->version();
  const bool is_start = !packet.IsRelayed() || is_restart;
  // A previous holder follows the route in the header, so it usually needs no map.
  if (!is_start && header.route_length > 0) {
    if ((header.flags & kHolderNeedsMap) != 0 &&
        (map == nullptr || map->version() < version_floor)) {
      return {LookupAction::kWaitForMap};
    }
    PacketHeader next_header = header;
    SetRoute({header.route.data(), header.route_length}, next_header);
    return ReportMiss(next_header);
  }
  if (map == nullptr) return {LookupAction::kWaitForMap};
  if (is_start) {
    LookupStep step =
        StartPass(slice, *map, version_floor, summaries, packet, /*is_repetition=*/false);
    step.is_restart = is_restart && header.map_version != 0;
    return step;
  }

  // The pass has ended at its home.
  if (map->version() < version_floor) return {LookupAction::kWaitForMap};
  const LookupStep step = ConcludeNoSession(packet);
  if (!step.IsDrop() && (header.flags & kHasUnconfirmedMiss) != 0) {
    return StartPass(slice, *map, version_floor, summaries, packet, /*is_repetition=*/true);
  }
  return step;
}

bool NeedsRedirect(const TransitPacket& packet) {
  const bool is_back_at_first_slice =
      packet.header.route_length == 0 && (packet.header.flags & kHostSentToHome) != 0;
  return packet.IsRelayed() && !is_back_at_first_slice;
}

}  // namespace shardnat::slice
