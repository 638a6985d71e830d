#pragma once

// The input and the result of the decisions about one packet.

#include <cstdint>

#include "host/datapath/flow_packet_reader.h"
#include "host/datapath/flow_path.h"
#include "host/datapath/tables.h"

namespace shardnat::host {

enum class Action : uint8_t {
  kDrop,     // It has been counted.
  kSend,     // Behind Verdict::header.
  kDeliver,  // To the VM, without a header.
  // A VM's packet goes with an AgentEvent, and a datagram to the agent's socket.
  kPassToAgent,
  // These two call for AnswerProbe() and AnswerQuery().
  kAnswerProbe,
  kAnswerQuery,
};

// What the data path tells the agent.
struct AgentEvent {
  enum class Kind : uint8_t {
    kNone,
    kWakeup,              // A round has its first datagram, or a shard has offered a new map.
    kVmPacket,            // Its bytes follow. Only `packet.id.attachment` is set.
    kWithheldAck,         // See DuplicateAckResponder.
    kPacketWithoutEntry,  // See FlowImporter.
    kQuery,               // A reachability query about `packet.id`.
  };

  uint64_t time_ns = 0;
  FlowPacket packet;
  Endpoint shard;  // These three are for a query.
  uint32_t idle_duration_ms = 0;
  SliceId slice{};
  uint16_t segment_size = 0;  // See PacketHead.
  Kind kind = Kind::kNone;
  packet::Direction direction = packet::Direction::kOutbound;
};

struct Verdict {
  Action action = Action::kDrop;
  // The others are for Action::kSend.
  bool keeps_copy = false;  // For the router `router_id`.
  uint8_t router_id = 0;
  bool wakes_agent = false;
  uint32_t flow_hash = 0;
  Endpoint destination;
};

// The BPF stack of 512 bytes has no room for it.
struct PacketState {
  // Starts the decisions about a packet. The caller then fills `head`.
  void Reset(uint64_t time_ns) {
    now_ns = time_ns;
    segment_count = 1;
    verdict = {};
    event.kind = AgentEvent::Kind::kNone;
  }
  void SetEvent(AgentEvent::Kind kind) {
    event.kind = kind;
    event.time_ns = now_ns;
    event.packet = flow.packet;
  }

  uint64_t now_ns = 0;
  uint64_t wait_ns = 0;  // Of a datagram, in the agent's socket.
  VmSlot vm_slot = kNoVmSlot;
  uint32_t segment_count = 1;
  Endpoint source;  // Of a received datagram.
  // Of the received datagram, and then of the one to send. It directly precedes the packet.
  alignas(8) tunnel::AttachedHeader header;
  PacketHead head;
  FlowCommand flow;
  Verdict verdict;
  AgentEvent event;  // For the agent unless its kind is kNone, whatever the action is.
};

// What a decision reads and counts in.
template <typename Memory>
struct PacketContext {
  void Drop(HostDrop drop) const {
    counters.Add(drop, state.segment_count);
    state.verdict.action = Action::kDrop;
  }
  // Returns null unless the VM in `state.vm_slot` may send.
  VmEntry* FindSender() const {
    auto* vm = memory.template GetEntry<VmEntry>(state.vm_slot);
    return vm != nullptr && tunnel::LoadShared(vm->is_used) && vm->settings.Get().current.is_valid
               ? vm
               : nullptr;
  }

  Memory& memory;
  HostEntry& host;
  PacketCounters& counters;
  PacketState& state;
};

}  // namespace shardnat::host
