#pragma once

// Every change of a host's flow table, by a packet or by the agent. A delivery creates an entry
// only for a TCP connection that has none, so that its sockets get probed.

#include "host/datapath/flow_table.h"

namespace shardnat::host {

enum class FlowAction : uint8_t {
  kForward,  // Also the success of the agent's commands.
  kDropForRate,
  kDropForFullShare,
  kWithhold,
  kConsumeProbeAnswer,
  kFailed,  // The lock has timed out, or the condition of the agent's command does not hold.
};

struct FlowVerdict {
  FlowAction action = FlowAction::kForward;
  bool has_entry = false;
  // The others are for an outbound packet.
  SliceId redirect = tunnel::kAnySlice;
  tunnel::PacketMarks marks;
};

// One atomic operation on the entry of `packet.id`.
struct FlowCommand {
  enum class Kind : uint8_t {
    kTrackOutbound,
    kTrackInbound,
    kSetRedirect,  // To that of `entry`, if the flow has an entry.
    kSetFlowTag,   // Likewise.
    kInsert,       // If it has none, and its share has room.
    kReplace,      // These two only if its FlowSlot still has `revision`.
    kErase,
  };

  FlowPacket packet;
  FlowEntry entry;
  uint64_t now_ns = 0;
  uint64_t connection_counter = 0;           // See PacketTime.
  VmSlot vm_slot = kNoVmSlot;                // Whose rates limit an outbound packet.
  SliceId syn_redirect = tunnel::kAnySlice;  // For an inbound SYN: that to its sender.
  uint32_t segment_count = 1;
  uint32_t share_index = 0;  // For a new entry.
  uint32_t revision = 0;
  Kind kind = Kind::kTrackOutbound;

  FlowVerdict verdict;  // The result.
  FlowCursor cursor;
  bool needs_write = false;  // Of `entry`.
};

// These are the steps of ExecuteFlowCommand(), so that the BPF verifier can check each alone.
enum class FlowStep : uint8_t { kFind, kTrackOutbound, kTrackInbound, kWrite };

// Takes the lock, and copies the flow's entry for a command that changes only a part of it.
template <typename Memory>
void FindFlow(Memory& memory, HostEntry& host, FlowCommand& command) {
  using Kind = FlowCommand::Kind;
  const FlowTable table(memory, host);
  command.verdict = {};
  command.cursor.has_lock = false;
  uint32_t* bucket = table.GetBucket(command.packet.id);
  if (bucket != nullptr) table.LockBucket(*bucket, command.cursor);
  if (!command.cursor.has_lock) return;
  table.FindEntry(command.packet.id, command.cursor);
  const FlowSlot* slot = table.GetSlot(command.cursor.index);
  command.verdict.has_entry = slot != nullptr;
  command.needs_write = (slot == nullptr) == (command.kind == Kind::kInsert);
  if (slot == nullptr || command.kind == Kind::kInsert) return;
  if (command.kind == Kind::kReplace || command.kind == Kind::kErase) {
    command.needs_write = slot->revision == command.revision;
    return;
  }
  const SliceId redirect = command.entry.redirect;
  const tunnel::FlowTag flow_tag = command.entry.flow_tag;
  command.entry = slot->entry;
  if (command.kind == Kind::kSetFlowTag) command.entry.flow_tag = flow_tag;
  if (command.kind == Kind::kSetRedirect) command.entry.redirect = redirect;
}

// Another CPU may have read the clock later, and taken the lock earlier.
inline tunnel::CoarseTime GetPacketTime(const FlowCommand& command) {
  const tunnel::CoarseTime now = tunnel::ToCoarseTime(command.now_ns);
  return command.verdict.has_entry && now + 1 == command.entry.last_packet_time ? now + 1 : now;
}

// A first packet is an initial SYN, or a UDP packet or echo request without an entry.
template <typename Memory>
void TrackOutboundFlow(Memory& memory, const HostEntry& host, FlowCommand& command) {
  const FlowPacket& packet = command.packet;
  FlowVerdict& verdict = command.verdict;
  FlowEntry& entry = command.entry;
  const PacketTime time{GetPacketTime(command), command.connection_counter};
  if (!verdict.has_entry) {
    entry = MakeFlowEntry(packet.id, time);
  } else if (entry.TrackProbeAnswer(packet, /*is_outbound=*/true, time.now)) {
    verdict.action = FlowAction::kConsumeProbeAnswer;
    return;
  }
  const bool is_first_packet = packet.id.IsTcp() ? packet.MayBeSyn() : !verdict.has_entry;
  auto* vm = memory.template GetEntry<VmEntry>(command.vm_slot);
  if (vm != nullptr && !vm->limiter.AdmitPacket(host.settings.token_intervals, command.now_ns,
                                                is_first_packet, command.segment_count)) {
    verdict.action = FlowAction::kDropForRate;
    // Any other packet still shows the state of the VM's socket.
    if (is_first_packet) return void(command.needs_write = false);
  }
  verdict.marks = entry.TrackOutbound(packet, time);
  verdict.redirect = entry.redirect;
  command.needs_write |= !packet.segment.HasFlag(packet::tcp::kRst);
}

inline void TrackInboundFlow(const HostEntry& host, FlowCommand& command) {
  const tunnel::CoarseTime now = GetPacketTime(command);
  if (!command.verdict.has_entry) {
    // An import replaces no entry.
    if (!command.packet.segment.CanBeProbed() || host.settings.is_importing) return;
    command.entry = MakeFlowEntry(command.packet.id, {now, command.connection_counter});
    command.needs_write = true;
  }
  // A Redirect can be lost, and a deposed replica of the home may still have the session of an
  // earlier connection on this tuple.
  if (command.packet.id.IsTcp() && command.entry.tcp.AnswersLastSyn(command.packet.segment)) {
    command.entry.redirect = command.syn_redirect;
  }
  if (command.entry.TrackProbeAnswer(command.packet, /*is_outbound=*/false, now)) {
    command.verdict.action = FlowAction::kConsumeProbeAnswer;
  } else if (!command.entry.TrackInbound(command.packet, now)) {
    command.verdict.action = FlowAction::kWithhold;
  }
}

// Stores the command's entry if necessary, and releases the lock.
template <typename Memory>
void WriteFlow(Memory& memory, HostEntry& host, FlowCommand& command) {
  using Kind = FlowCommand::Kind;
  const FlowTable table(memory, host);
  FlowVerdict& verdict = command.verdict;
  FlowSlot* slot = table.GetSlot(command.cursor.index);
  if (!command.needs_write) {
    if (command.kind > Kind::kTrackInbound) verdict.action = FlowAction::kFailed;
  } else if (slot == nullptr) {
    table.InsertEntry(command.cursor, command.share_index, command.entry);
    verdict.has_entry = command.cursor.index != kNoFlow;
    // Each of the flow's packets would have another tag.
    if (!verdict.has_entry) verdict.marks.flow_tag = tunnel::kUnknownFlowTag;
    // Nothing would end that connection's session.
    if (!verdict.has_entry && (command.kind == Kind::kInsert || command.packet.MayBeSyn())) {
      verdict.action = FlowAction::kDropForFullShare;
    }
  } else if (command.kind == Kind::kErase) {
    table.EraseEntry(command.cursor, *slot);
  } else {
    // A packet only postpones an entry's deadline, unless it changes one of these.
    table.WriteEntry(command.cursor.index, *slot, command.entry,
                     slot->entry.GetPhase() != command.entry.GetPhase() ||
                         slot->entry.number != command.entry.number ||
                         slot->entry.probes.answer != command.entry.probes.answer);
  }
  if (uint32_t* bucket = table.GetBucket(command.packet.id)) {
    table.UnlockBucket(*bucket, command.cursor);
  }
}

template <FlowStep kStep, typename Memory>
void RunFlowStep(Memory& memory, HostEntry& host, FlowCommand& command) {
  if constexpr (kStep == FlowStep::kFind) FindFlow(memory, host, command);
  if constexpr (kStep == FlowStep::kTrackOutbound) TrackOutboundFlow(memory, host, command);
  if constexpr (kStep == FlowStep::kTrackInbound) TrackInboundFlow(host, command);
  if constexpr (kStep == FlowStep::kWrite) WriteFlow(memory, host, command);
}

// `run_step.operator()<kStep>()` calls RunFlowStep() for `command`.
void ExecuteFlowCommand(FlowCommand& command, const auto& run_step) {
  run_step.template operator()<FlowStep::kFind>();
  if (!command.cursor.has_lock) {
    command.verdict.action = FlowAction::kFailed;
    return;
  }
  if (command.kind == FlowCommand::Kind::kTrackOutbound) {
    run_step.template operator()<FlowStep::kTrackOutbound>();
  } else if (command.kind == FlowCommand::Kind::kTrackInbound) {
    run_step.template operator()<FlowStep::kTrackInbound>();
  }
  run_step.template operator()<FlowStep::kWrite>();
}

}  // namespace shardnat::host
