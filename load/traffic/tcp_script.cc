#include "load/traffic/tcp_script.h"

#include <limits>

namespace shardnat::load {
namespace {

// A SYN or SYN-ACK is repeated after 1, 3 and 7 s, and is abandoned at kConnectTimeout.
constexpr std::array<Micros, 4> kHandshakeTimeouts = {1s, 2s, 4s, 3s};
constexpr uint32_t kReorderWindow = std::numeric_limits<decltype(Stream::reordered_mask)>::digits;

// Returns segment `index` of the stream of `sender`, without its sequence numbers.
Message GetSegment(const Flow& flow, Side sender, uint32_t index) {
  if (index == 0) return {MessageKind::kSyn, sender};
  if (index == flow.GetStream(sender).fin_index) return {MessageKind::kFin, sender, 0, index};
  return {MessageKind::kData, sender, DrawPayloadSize(flow, sender, index), index};
}

uint32_t GetSequenceLength(const Message& segment) {
  return segment.kind == MessageKind::kData ? segment.payload_size : 1;
}

Micros GetRetransmitTimeout(const Flow& flow, const Stream& stream) {
  if (stream.acknowledged_count == 0) return kHandshakeTimeouts[stream.retransmit_count];
  return stream.round_trip.GetTimeout(flow.server->round_trip) * (1 << stream.retransmit_count);
}

bool IsFinished(const Stream& stream) {
  return stream.fin_index != Stream::kNoFin && stream.IsAcknowledged();
}

}  // namespace

void TcpScript::OpenFlow(Micros now, Flow& flow) { SendNextSegment(now, flow, Side::kVm); }

void TcpScript::ReceiveMessage(Micros now, Flow& flow, const Message& message) {
  ProcessAcknowledgment(now, flow, message);
  if (message.kind == MessageKind::kSyn || message.kind == MessageKind::kData ||
      message.kind == MessageKind::kFin) {
    ProcessReliableSegment(now, flow, message);
  }
  if (flow.phase == FlowPhase::kCloseRequested) CloseIfIdle(now, flow);
  if (IsFinished(flow.streams[0]) && IsFinished(flow.streams[1])) context_.StopFlow(now, flow);
}

void TcpScript::StartExchange(Micros now, Flow& flow) {
  const FlowClass& flow_class = *flow.flow_class;
  const Side initiator = flow_class.initiator;
  if (flow.GetStream(initiator).fin_index == Stream::kNoFin) {
    SendData(now, flow, initiator, flow_class.request.packet_count);
  } else {
    // A half-closed VM cannot send another request.
    SendData(now, flow, GetOtherSide(initiator), flow_class.response.packet_count);
  }
}

void TcpScript::RetransmitSegments(Micros now, Flow& flow, Side sender) {
  Stream& stream = flow.GetStream(sender);
  ++stream.retransmit_count;
  stream.round_trip.CancelSample();
  if (stream.acknowledged_count == 0 && stream.retransmit_count == kHandshakeTimeouts.size()) {
    // A server stops repeating its SYN-ACK, but still accepts a later ACK.
    if (sender == Side::kVm) context_.FailConnect(now, flow);
    return;
  }
  // With doubling, the next timeout is about the time that has passed.
  if (GetRetransmitTimeout(flow, stream) > kDeliveryTimeout) {
    context_.StopFlow(now, flow);
    return;
  }
  uint32_t sequence = stream.next_sequence;
  for (uint32_t index = stream.acknowledged_count; index < stream.sent_count; ++index) {
    sequence -= GetSequenceLength(GetSegment(flow, sender, index));
  }
  for (uint32_t index = stream.acknowledged_count; index < stream.sent_count; ++index) {
    Message segment = GetSegment(flow, sender, index);
    segment.sequence = sequence;
    sequence += GetSequenceLength(segment);
    TransmitSegment(now, flow, segment);
  }
  context_.SetRetransmitTimer(now + GetRetransmitTimeout(flow, stream), flow, sender);
}

void TcpScript::CloseIfIdle(Micros now, Flow& flow) {
  for (const Stream& stream : flow.streams) {
    if (stream.sent_count == 0 || !stream.IsAcknowledged()) return;
  }
  flow.phase = FlowPhase::kClosing;
  const CloseMode mode = flow.close_mode;
  if (mode == CloseMode::kVmFin || mode == CloseMode::kServerFin) {
    const bool is_vm_first = mode == CloseMode::kVmFin && !flow.flow_class->is_half_closed;
    SendFin(now, flow, is_vm_first ? Side::kVm : Side::kServer);
    return;
  }
  if (mode != CloseMode::kAbandon) {
    const Side sender = mode == CloseMode::kVmRst ? Side::kVm : Side::kServer;
    SendUnreliableSegment(now, flow, {MessageKind::kRst, sender});
  }
  context_.StopFlow(now, flow);
}

void TcpScript::SendUnreliableSegment(Micros now, Flow& flow, Message message) {
  Stream& stream = flow.GetStream(message.sender);
  message.sequence = stream.next_sequence - (message.kind == MessageKind::kAudit ? 1 : 0);
  stream.next_sequence += message.payload_size;
  TransmitSegment(now, flow, message);
}

void TcpScript::TransmitSegment(Micros now, Flow& flow, Message message) {
  const Stream& reverse_stream = flow.GetStream(GetOtherSide(message.sender));
  message.acknowledged_count = reverse_stream.received_count;
  message.acknowledgment = reverse_stream.received_sequence;
  context_.GetRecorder().SendMessage(now, flow, message);
}

void TcpScript::SendNextSegment(Micros now, Flow& flow, Side sender) {
  Stream& stream = flow.GetStream(sender);
  const bool was_acknowledged = stream.IsAcknowledged();
  Message segment = GetSegment(flow, sender, stream.sent_count++);
  segment.sequence = stream.next_sequence;
  stream.next_sequence += GetSequenceLength(segment);
  if (segment.kind != MessageKind::kSyn) {
    stream.undelivered_since = std::min(stream.undelivered_since, now);
    if (stream.undelivered_since != now) {
      later_transmission_times_[{flow.handle.index, sender, segment.index}] = now;
    }
  }
  if (was_acknowledged) {
    stream.round_trip.StartSample(now);
    RestartRetransmitTimer(now, flow, sender);
  }
  TransmitSegment(now, flow, segment);
}

void TcpScript::SendData(Micros now, Flow& flow, Side sender, int segment_count) {
  const Stream& stream = flow.GetStream(sender);
  if (stream.acknowledged_count == 0 || stream.fin_index != Stream::kNoFin) return;
  for (int count = 0; count < segment_count; ++count) SendNextSegment(now, flow, sender);
}

void TcpScript::SendFin(Micros now, Flow& flow, Side sender) {
  Stream& stream = flow.GetStream(sender);
  if (stream.fin_index != Stream::kNoFin) return;
  stream.fin_index = stream.sent_count;
  SendNextSegment(now, flow, sender);
}

void TcpScript::SendAck(Micros now, Flow& flow, Side sender) {
  SendUnreliableSegment(now, flow, {MessageKind::kAck, sender});
}

void TcpScript::RestartRetransmitTimer(Micros now, Flow& flow, Side sender) {
  Stream& stream = flow.GetStream(sender);
  stream.retransmit_count = 0;
  context_.SetRetransmitTimer(
      stream.IsAcknowledged() ? kNoTime : now + GetRetransmitTimeout(flow, stream), flow, sender);
}

void TcpScript::ProcessAcknowledgment(Micros now, Flow& flow, const Message& message) {
  const Side receiver = GetOtherSide(message.sender);
  Stream& stream = flow.GetStream(receiver);
  if (message.acknowledged_count <= stream.acknowledged_count) return;
  const bool is_first = std::exchange(stream.acknowledged_count, message.acknowledged_count) == 0;
  stream.round_trip.FinishSample(now);
  RestartRetransmitTimer(now, flow, receiver);
  if (is_first && receiver == Side::kServer) CompleteHandshake(now, flow, receiver);
}

void TcpScript::ProcessReliableSegment(Micros now, Flow& flow, const Message& message) {
  const Side sender = message.sender;
  Stream& stream = flow.GetStream(sender);
  if (message.index < stream.received_count) {
    const bool is_repeated_syn = message.kind == MessageKind::kSyn && sender == Side::kVm;
    if (!is_repeated_syn) SendAck(now, flow, GetOtherSide(sender));
    return;
  }
  const uint32_t offset = message.index - stream.received_count;
  if (offset < kReorderWindow) stream.reordered_mask |= uint32_t{1} << offset;
  if (offset > 0) return;

  const Micros internet_delay = sender == Side::kVm ? flow.server->round_trip : 0s;
  Micros first_transmission_time = stream.undelivered_since;
  context_.GetRecorder().RecordDataDelivery(now - internet_delay, flow, sender);
  stream.received_sequence = message.sequence;
  for (; (stream.reordered_mask & 1) != 0; stream.reordered_mask >>= 1) {
    const Message segment = GetSegment(flow, sender, stream.received_count++);
    stream.received_sequence += GetSequenceLength(segment);
    AcceptSegment(now, flow, segment);
    if (stream.received_count == stream.sent_count) continue;
    if (const auto entry =
            later_transmission_times_.extract({flow.handle.index, sender, stream.received_count})) {
      first_transmission_time = entry.mapped();
    }
  }
  if (stream.received_count < stream.sent_count) stream.undelivered_since = first_transmission_time;
}

void TcpScript::AcceptSegment(Micros now, Flow& flow, const Message& segment) {
  const Side receiver = GetOtherSide(segment.sender);
  if (segment.kind == MessageKind::kData) {
    AcceptData(now, flow, segment);
  } else if (segment.kind == MessageKind::kFin) {
    SendAck(now, flow, receiver);
    if (flow.phase == FlowPhase::kClosing) SendFin(now, flow, receiver);
  } else if (receiver == Side::kServer) {
    SendNextSegment(now, flow, receiver);
  } else {
    SendAck(now, flow, receiver);
    CompleteHandshake(now, flow, receiver);
  }
}

void TcpScript::AcceptData(Micros now, Flow& flow, const Message& segment) {
  const FlowClass& flow_class = *flow.flow_class;
  const Side receiver = GetOtherSide(segment.sender);
  const bool is_request = segment.sender == flow_class.initiator;
  const uint32_t burst_size = (is_request ? flow_class.request : flow_class.response).packet_count;
  const uint32_t count_in_burst = (segment.index - 1) % burst_size + 1;
  const bool has_response = is_request && flow_class.response.packet_count > 0 &&
                            flow.GetStream(receiver).fin_index == Stream::kNoFin;
  if (has_response) {
    if (count_in_burst == burst_size)
      SendData(now, flow, receiver, flow_class.response.packet_count);
  } else if (count_in_burst % 2 == 0 || count_in_burst == burst_size) {
    SendAck(now, flow, receiver);
  }
}

void TcpScript::CompleteHandshake(Micros now, Flow& flow, Side side) {
  if (side == flow.flow_class->initiator) StartExchange(now, flow);
  if (side == Side::kServer) return;
  context_.StartLifetime(now, flow);
  if (flow.flow_class->is_half_closed) SendFin(now, flow, side);
}

}  // namespace shardnat::load
