#pragma once

// The state of both simulated endpoints of one flow.

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "load/record/run_record.h"
#include "load/traffic/round_trip_estimator.h"
#include "load/workload/population.h"

namespace shardnat::load {

// An index into a FlowTable. A slot is reused, whereas a FlowIndex is not.
using FlowSlot = uint32_t;

struct FlowHandle {
  FlowSlot slot = 0;
  FlowIndex index = 0;
};

enum class MessageKind : uint8_t {
  // TCP segments that are retransmitted. Message::index counts them in each direction, from 0.
  kSyn,
  kData,
  kFin,
  // Other TCP segments. Message::index counts a flow's probe segments, from 1.
  kAck,
  kRst,
  kProbe,
  // UDP datagrams. Message::index is the position in the burst.
  kOpen,
  kRequest,
  kResponse,
  // The audit of either protocol. In TCP these are a keepalive and its ACK.
  kAudit,
  kAuditAnswer,
};

// What a packet means to the endpoints.
struct Message {
  // Whether it is the VM's first data or FIN of a TCP connection.
  bool IsFirstData() const {
    return sender == Side::kVm && index == 1 &&
           (kind == MessageKind::kData || kind == MessageKind::kFin || kind == MessageKind::kProbe);
  }

  MessageKind kind = MessageKind::kAck;
  Side sender = Side::kVm;
  uint16_t payload_size = 0;
  uint32_t index = 0;
  uint32_t acknowledged_count = 0;  // The segments that `acknowledgment` covers.
  uint32_t sequence = 0;
  uint32_t acknowledgment = 0;
};

// One direction of a flow. UDP has no use for the sequence numbers, ACKs and FIN.
struct Stream {
  static constexpr uint32_t kNoFin = UINT32_MAX;

  Micros retransmit_time = kNoTime;
  // The first transmission of the oldest data that the receiver lacks.
  Micros undelivered_since = kNoTime;

  // At the sender.
  RoundTripEstimator round_trip;
  uint32_t sent_count = 0;
  uint32_t acknowledged_count = 0;
  uint32_t next_sequence = 0;
  uint32_t fin_index = kNoFin;
  uint8_t retransmit_count = 0;

  // At the receiver.
  bool is_fin_delivered = false;
  uint32_t received_count = 0;
  uint32_t received_sequence = 0;
  uint32_t reordered_mask = 0;  // Bit n is set if segment received_count + n has arrived.

  bool IsAcknowledged() const { return acknowledged_count == sent_count; }
};

enum class FlowPhase : uint8_t {
  kOpen,
  kCloseRequested,  // Closes as soon as no exchange is in progress.
  kClosing,
  kStopped,  // The endpoints send nothing more.
};

struct Flow {
  static constexpr FlowIndex kFreeSlot = UINT32_MAX;

  FlowHandle handle{.index = kFreeSlot};
  FlowPhase phase = FlowPhase::kOpen;
  CloseMode close_mode = CloseMode::kVmFin;
  bool is_counted_open = false;                   // In TrafficProgress::open_flow_counts.
  bool is_audited = false;                        // The server has sent an audit packet.
  std::array<uint32_t, 2> transmission_counts{};  // Indexed by Side.
  const FlowClass* flow_class = nullptr;
  const Server* server = nullptr;
  // Every random choice of the flow is derived from this stream, which never advances.
  RandomStream random;
  FlowRecord record;
  std::array<Stream, 2> streams;

  Stream& GetStream(Side sender) { return streams[ToNumber(sender)]; }
  const Stream& GetStream(Side sender) const { return streams[ToNumber(sender)]; }
};

}  // namespace shardnat::load
