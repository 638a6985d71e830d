#include "load/traffic/udp_script.h"

namespace shardnat::load {
namespace {

bool SendsRequests(const FlowClass& flow_class, Side side) {
  return side == flow_class.initiator && flow_class.request.packet_count > 0;
}

// The VM's opening datagram is answered by the first request of a server that initiates.
bool ExpectsAnswer(const FlowClass& flow_class, Side sender) {
  return (sender == flow_class.initiator ? flow_class.response : flow_class.request).packet_count >
         0;
}

}  // namespace

void UdpScript::OpenFlow(Micros now, Flow& flow) {
  SendInitialPackets(now, flow, Side::kVm);
  if (!ExpectsAnswer(*flow.flow_class, Side::kVm)) {
    context_.SetRetransmitTimer(now + kConnectTimeout, flow, Side::kVm);
    // The VM cannot know whether its first packet arrived, so it sends the later ones regardless.
    context_.StartLifetime(now, flow);
  }
}

void UdpScript::ReceiveMessage(Micros now, Flow& flow, const Message& message) {
  const FlowClass& flow_class = *flow.flow_class;
  const Side sender = message.sender;
  const Micros internet_delay = sender == Side::kVm ? flow.server->round_trip : 0s;
  context_.GetRecorder().RecordDataDelivery(now - internet_delay, flow, sender);
  if (message.kind != MessageKind::kOpen) {
    flow.GetStream(GetOtherSide(sender)).retransmit_time = kNoTime;
  }
  // A response also ends an overlapping exchange, whose request is therefore not repeated.
  if (message.kind == MessageKind::kResponse) {
    flow.GetStream(flow_class.initiator).undelivered_since = kNoTime;
  }
  if (sender == Side::kVm && flow.GetStream(sender).received_count++ == 0) {
    if (ExpectsAnswer(flow_class, sender)) {
      context_.StartLifetime(now, flow);
    } else {
      flow.GetStream(sender).retransmit_time = kNoTime;
    }
    if (flow_class.initiator == Side::kServer) StartExchange(now, flow);
  }
  if (message.kind == MessageKind::kRequest &&
      static_cast<int>(message.index) + 1 == flow_class.request.packet_count) {
    SendBurst(now, flow, MessageKind::kResponse);
  }
  if (flow.phase == FlowPhase::kCloseRequested) CloseIfIdle(now, flow);
}

void UdpScript::StartExchange(Micros now, Flow& flow) {
  const Side initiator = flow.flow_class->initiator;
  if (SendsRequests(*flow.flow_class, initiator)) SendInitialPackets(now, flow, initiator);
}

void UdpScript::RepeatPackets(Micros now, Flow& flow, Side sender) {
  const FlowRecord& record = flow.record;
  const bool has_timed_out = now - record.start >= kConnectTimeout;
  const Micros undelivered_since =
      std::min(flow.streams[0].undelivered_since, flow.streams[1].undelivered_since);
  if (has_timed_out && !record.IsAdmitted()) {
    context_.FailConnect(now, flow);
  } else if ((has_timed_out && record.is_unanswered) ||
             now - undelivered_since > kDeliveryTimeout) {
    context_.StopFlow(now, flow);
  } else if (ExpectsAnswer(*flow.flow_class, sender)) {
    SendInitialPackets(now, flow, sender);
  }
}

void UdpScript::CloseIfIdle(Micros now, Flow& flow) {
  if (flow.streams[0].retransmit_time == kNoTime && flow.streams[1].retransmit_time == kNoTime) {
    context_.StopFlow(now, flow);
  }
}

void UdpScript::SendBurst(Micros now, Flow& flow, MessageKind kind) {
  const FlowClass& flow_class = *flow.flow_class;
  const bool is_request = kind == MessageKind::kRequest;
  const Side sender = is_request ? flow_class.initiator : GetOtherSide(flow_class.initiator);
  Stream& stream = flow.GetStream(sender);
  const bool is_repeated_on_loss =
      flow_class.response.packet_count > 0 &&
      (is_request || flow.GetStream(flow_class.initiator).retransmit_time != kNoTime);
  if (is_repeated_on_loss && flow.record.IsAdmitted() && !flow.record.is_unanswered) {
    stream.undelivered_since = std::min(stream.undelivered_since, now);
  }
  const uint32_t packet_count =
      (is_request ? flow_class.request : flow_class.response).packet_count;
  for (uint32_t index = 0; index < packet_count; ++index) {
    const uint16_t payload_size = DrawPayloadSize(flow, sender, stream.sent_count++);
    context_.GetRecorder().SendMessage(now, flow, {kind, sender, payload_size, index});
  }
}

void UdpScript::SendInitialPackets(Micros now, Flow& flow, Side sender) {
  if (SendsRequests(*flow.flow_class, sender)) {
    SendBurst(now, flow, MessageKind::kRequest);
  } else {
    context_.GetRecorder().SendMessage(now, flow, {MessageKind::kOpen, sender, kTagSize});
  }
  if (ExpectsAnswer(*flow.flow_class, sender)) {
    context_.SetRetransmitTimer(now + kRepeatInterval, flow, sender);
  }
}

}  // namespace shardnat::load
