#include "fabric/handshake_copies.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "fastpath/copy_rules.h"
#include "packet/packet_view.h"

namespace shardnat::fabric {
namespace {

struct OutboundSegment {
  packet::FlowKey flow;
  packet::PacketView view;
  bool is_first_data = false;
};

// What the later copies of one connection show.
struct LaterCopies {
  // That of a RST or of the first data. An empty segment with it may be the handshake's ACK.
  std::optional<uint32_t> first_sequence;
  std::optional<uint32_t> last_ack;
  bool has_reset = false;
};

std::optional<OutboundSegment> ParseOutboundSegment(const Copy& copy) {
  constexpr size_t kPacketOffset = sizeof(tunnel::AttachedHeader) - sizeof(tunnel::HopHeader);
  if (copy.header.hop.type != tunnel::Type::kOutbound || copy.body.size() < kPacketOffset) {
    return std::nullopt;
  }
  const packet::PacketView view = packet::ParsePacket(Bytes(copy.body).subspan(kPacketOffset));
  if (view.kind != packet::PacketKind::kTcp) return std::nullopt;
  tunnel::AttachedHeader header;
  std::memcpy(reinterpret_cast<uint8_t*>(&header) + sizeof(header.hop), copy.body.data(),
              kPacketOffset);
  return OutboundSegment{
      view.GetOutboundFlow(header.attachment.tenant), view,
      fastpath::HasFirstData(header, view.bytes.data(), std::to_address(view.bytes.end()))};
}

// Takes a connection's segments from the last to the first.
bool RecordAndCheckObsolete(const OutboundSegment& segment, LaterCopies& later) {
  const packet::PacketView& view = segment.view;
  const uint32_t sequence = view.GetTcpSequence();
  if (view.HasTcpFlag(packet::tcp::kSyn)) {
    later = {};  // The earlier copies may be of the tuple's previous connection.
    return false;
  }
  if (view.HasTcpFlag(packet::tcp::kRst)) {
    later = {.first_sequence = sequence, .has_reset = true};
    return false;
  }
  if (segment.is_first_data) later.first_sequence = sequence;
  if (!later.last_ack) later.last_ack = view.GetTcpAck();
  return later.first_sequence == sequence &&
         (segment.is_first_data || view.GetTcpSequenceEnd() == sequence) &&
         (later.has_reset || packet::IsAfter(*later.last_ack, view.GetTcpAck()));
}

}  // namespace

void RemoveObsoleteHandshakeCopies(std::vector<Copy>& copies) {
  absl::flat_hash_map<packet::FlowKey, LaterCopies> connections;
  connections.reserve(copies.size());
  std::vector<Copy> kept_copies;
  kept_copies.reserve(copies.size());
  for (auto copy = copies.rbegin(); copy != copies.rend(); ++copy) {
    const std::optional<OutboundSegment> segment = ParseOutboundSegment(*copy);
    if (segment && RecordAndCheckObsolete(*segment, connections[segment->flow])) continue;
    kept_copies.push_back(std::move(*copy));
  }
  std::ranges::reverse(kept_copies);
  copies = std::move(kept_copies);
}

}  // namespace shardnat::fabric
