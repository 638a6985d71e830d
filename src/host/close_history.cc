#include "host/close_history.h"

#include <algorithm>

namespace shardnat::host {
namespace {

using packet::Direction;
namespace tcp = packet::tcp;

packet::FlowKey GetFlow(const packet::PacketView& segment, Direction direction) {
  packet::FlowKey flow = segment.GetOutboundFlow(TenantId{});
  if (direction == Direction::kInbound) std::swap(flow.inside, flow.remote);
  return flow;
}

}  // namespace

void CloseHistory::TrackPacket(Time now, VmId vm, const packet::PacketView& packet,
                               Direction direction) {
  if (packet.kind != packet::PacketKind::kTcp || packet.HasTcpFlag(tcp::kRst)) return;
  // A later FIN repeats the acknowledgment number of a data segment.
  if (!packet.HasTcpFlag(tcp::kSyn | tcp::kFin) && !packet.GetPayload().empty()) return;
  const Key key{vm, GetFlow(packet, direction)};
  if (packet.HasTcpFlag(tcp::kSyn)) {
    if (direction == Direction::kInbound) return;
    for (auto& generation : generations_) generation.erase(key);
    return;
  }
  if (!packet.HasTcpFlag(tcp::kAck)) return;

  const size_t sender = ToNumber(direction);
  Close* close = FindClose(key);
  if (packet.HasTcpFlag(tcp::kFin)) {
    if (close == nullptr) close = &AddClose(now, key);
    if (!(*close)[sender].is_acked) (*close)[sender].sequence_end = packet.GetTcpSequenceEnd();
  }
  if (close == nullptr) return;
  Fin& peer_fin = (*close)[1 - sender];
  // The VM disproves a spoofed FIN by acknowledging any other number.
  const bool is_ack_of_fin = peer_fin.sequence_end == packet.GetTcpAck();
  peer_fin.is_acked = is_ack_of_fin || (peer_fin.is_acked && direction == Direction::kInbound);
}

bool CloseHistory::IsClosed(VmId vm, const packet::PacketView& segment) {
  const Close* close = FindClose({vm, GetFlow(segment, Direction::kInbound)});
  return close != nullptr && std::ranges::all_of(*close, &Fin::is_acked);
}

void CloseHistory::ForgetVm(VmId vm) {
  for (auto& generation : generations_) {
    absl::erase_if(generation, [&](const auto& entry) { return entry.first.first == vm; });
  }
}

CloseHistory::Close* CloseHistory::FindClose(const Key& key) {
  for (auto& generation : generations_) {
    if (const auto entry = generation.find(key); entry != generation.end()) return &entry->second;
  }
  return nullptr;
}

CloseHistory::Close& CloseHistory::AddClose(Time now, const Key& key) {
  auto& [current, previous] = generations_;
  if (now >= rotation_time_ || current.size() >= kMinEntryCount) {
    rotation_time_ = now + kMinRetention;
    previous.swap(current);
    current.erase(current.begin(), current.end());  // Unlike clear(), this keeps the capacity.
  }
  return current[key];
}

}  // namespace shardnat::host
