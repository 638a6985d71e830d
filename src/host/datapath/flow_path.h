#pragma once

// What a host does with each packet of a flow. Only the VM's packets create entries.

#include "host/datapath/flow_table.h"

namespace shardnat::host {

enum class FlowAction : uint8_t {
  kForward,
  kDropForRate,
  kDropForFullShare,
  kWithhold,
  kConsumeProbeAnswer,
};

struct FlowVerdict {
  FlowAction action = FlowAction::kForward;
  bool has_entry = false;
  // The others are for an outbound packet.
  SliceId redirect = tunnel::kAnySlice;
  tunnel::PacketMarks marks;
};

// A packet only postpones an entry's deadline, unless it changes the phase or the number.
inline void UpdateEntry(FlowTable& table, FlowIndex index, const FlowEntry& entry) {
  const FlowEntry& previous = table.GetEntry(index);
  if (previous.GetPhase() != entry.GetPhase() || previous.number != entry.number) {
    table.GetCheckTime(index) = FlowTable::kCheckAtOnce;
  }
  table.WriteEntry(index, entry);
}

// `admit(is_first_packet)` applies the VM's rate limits. A first packet is an initial SYN, or a UDP
// packet or echo request without an entry.
FlowVerdict DecideOutbound(FlowTable& table, FlowShare& share, const FlowPacket& packet,
                           PacketTime time, const auto& admit) {
  FlowIndex index = table.FindEntry(packet.id);
  const bool is_first_packet = packet.id.IsTcp() ? packet.MayBeSyn() : index == kNoFlow;
  FlowEntry entry = index == kNoFlow ? MakeFlowEntry(packet.id, time) : table.GetEntry(index);
  if (entry.TrackProbeAnswer(packet, /*is_outbound=*/true, time.now)) {
    UpdateEntry(table, index, entry);
    return {.action = FlowAction::kConsumeProbeAnswer, .has_entry = true};
  }
  FlowVerdict verdict;
  if (!admit(is_first_packet)) {
    verdict.action = FlowAction::kDropForRate;
    // Any other packet still shows the state of the VM's socket.
    if (is_first_packet) return verdict;
  }
  verdict.marks = entry.TrackOutbound(packet, time);
  verdict.redirect = entry.redirect;
  if (index != kNoFlow) {
    UpdateEntry(table, index, entry);
  } else if (!packet.segment.HasFlag(packet::tcp::kRst)) {
    index = table.InsertEntry(share, entry);
    // Nothing would end that connection's session.
    if (index == kNoFlow && packet.MayBeSyn()) verdict.action = FlowAction::kDropForFullShare;
  }
  verdict.has_entry = index != kNoFlow;
  return verdict;
}

inline FlowVerdict DecideInbound(FlowTable& table, const FlowPacket& packet,
                                 tunnel::CoarseTime now) {
  const FlowIndex index = table.FindEntry(packet.id);
  if (index == kNoFlow) return {};
  FlowEntry entry = table.GetEntry(index);
  FlowAction action = FlowAction::kConsumeProbeAnswer;
  if (!entry.TrackProbeAnswer(packet, /*is_outbound=*/false, now)) {
    action = entry.TrackInbound(packet, now) ? FlowAction::kForward : FlowAction::kWithhold;
  }
  UpdateEntry(table, index, entry);
  return {.action = action, .has_entry = true};
}

}  // namespace shardnat::host
