#include "fabric/closed_connections.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "packet/packet_view.h"
#include "packet/syn_cookie.h"

namespace shardnat::fabric {
namespace {

using packet::IsInRange;
using packet::kLargeGap;
namespace tcp = packet::tcp;

constexpr size_t kPacketOffset = sizeof(tunnel::AttachedHeader) - sizeof(tunnel::HopHeader);
static_assert(offsetof(tunnel::AttachedHeader, attachment) == sizeof(tunnel::HopHeader));

struct Segment {
  Copy* copy;
  packet::PacketView view;
};

// `segments` are the VM's segments of one connection, without SYNs.
bool HasEnded(std::span<const Segment> segments) {
  bool has_fin = false;
  bool has_reply = false;
  for (const auto& [copy, view] : segments) {
    const uint32_t first_sequence = segments.front().view.GetTcpSequence();
    const uint32_t first_ack = segments.front().view.GetTcpAck();
    if (!IsInRange(view.GetTcpSequenceEnd(), first_sequence + 1, first_sequence + kLargeGap))
      continue;
    if (view.HasTcpFlag(tcp::kRst)) return true;
    has_fin |= view.HasTcpFlag(tcp::kFin);
    has_reply |= packet::IsAfter(view.GetTcpAck(), first_ack);
  }
  return has_fin && has_reply;
}

// Empties the bodies of those `segments` that have data and may have a valid SYN cookie.
void ClearFirstData(std::span<const Segment> segments) {
  const uint32_t first_sequence = segments.front().view.GetTcpSequence();
  for (const auto& [copy, view] : segments) {
    if (!view.GetPayload().empty() &&
        packet::MayHaveValidSynCookie(view.GetTcpSequence(), first_sequence)) {
      copy->body.clear();
    }
  }
}

}  // namespace

void EraseCopiesThatReopenConnections(std::vector<Copy>& copies) {
  absl::flat_hash_map<std::tuple<VmId, uint16_t, uint32_t, uint16_t>, std::vector<Segment>>
      segments_by_tuple;
  for (Copy& copy : copies) {
    if (copy.header.hop.type != tunnel::Type::kOutbound || copy.body.size() < kPacketOffset)
      continue;
    const packet::PacketView view = packet::ParsePacket(Bytes(copy.body).subspan(kPacketOffset));
    if (view.kind != packet::PacketKind::kTcp) continue;
    std::vector<Segment>& segments = segments_by_tuple[{
        LoadUnaligned<tunnel::AttachmentId>(copy.body.data()).vm, view.flow_source.port,
        view.flow_destination.address.value, view.flow_destination.port}];
    const uint32_t sequence = view.GetTcpSequence();
    if (!view.HasTcpFlag(tcp::kSyn)) {
      if (!segments.empty() || !view.HasTcpFlag(tcp::kRst)) segments.push_back({&copy, view});
    } else if (!segments.empty() && !IsInRange(segments.front().view.GetTcpSequence(), sequence + 1,
                                               sequence + kLargeGap)) {
      ClearFirstData(segments);  // The SYN is no duplicate of this connection's.
      segments.clear();
    }
  }
  for (const auto& [tuple, segments] : segments_by_tuple) {
    if (HasEnded(segments)) ClearFirstData(segments);
  }
  std::erase_if(copies, [](const Copy& copy) { return copy.body.empty(); });
}

}  // namespace shardnat::fabric
