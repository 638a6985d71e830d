#include "load/traffic/generator.h"

#include <fmt/core.h>

#include <algorithm>

namespace shardnat::load {
namespace {

// The end of the audit phase, or half of a short one, is reserved for retransmissions.
constexpr Micros kAuditRetransmissionTime = 5s;
// A flow that connects during the audit phase is audited at least this long before the run ends.
constexpr Micros kAuditAnswerTime = 100ms;
constexpr Micros kSweepStep = 1ms;
// The replies to this much of the schedule fit in one read of the thread's input.
constexpr Micros kMaxScheduleStep = 2ms;
// With a greater lag a flow can stall without a loss, and the audit may be incomplete.
constexpr Micros kMaxLag = 1s;

}  // namespace

Generator::Generator(GeneratorConfig config, PacketOutput& output)
    : config_(std::move(config)),
      output_(output),
      context_(config_, output),
      tcp_(context_),
      udp_(context_),
      probes_(context_, tcp_),
      schedule_(config_),
      invalid_packets_(config_, output) {
  const Phases& phases = config_.workload.phases;
  const Micros audit_start = phases.GetAuditStart();
  const Micros sweep_end = phases.GetEnd() - std::min(kAuditRetransmissionTime, phases.audit / 2);
  sweeps_.push_back({{audit_start, std::min(audit_start + phases.audit_sweep, sweep_end)},
                     [this](Micros now, Flow& flow) { AuditFlow(now, flow); }});
}

void Generator::ReceiveAtVm(Micros now, uint32_t vm, Bytes packet) {
  Recorder& recorder = context_.GetRecorder();
  const DecodedPacket decoded = DecodePacket(packet);
  if (decoded.kind == DecodedPacket::Kind::kCorrupted) {
    recorder.RecordDefect(now, PacketDefect::kCorrupted, vm, decoded.fields);
  } else if (decoded.kind == DecodedPacket::Kind::kError) {
    ReceiveError(now, vm, decoded.fields);
  } else if (decoded.kind == DecodedPacket::Kind::kBareAck && AnswerKeepalive(vm, decoded.fields)) {
    return;
  } else if (const auto delivery = recorder.RecordVmReception(now, vm, decoded.fields)) {
    if (delivery->message.kind == MessageKind::kProbe) {
      probes_.RecordReception(now, *delivery->flow, delivery->message);
    }
    DeliverMessage(now, *delivery->flow, delivery->message);
  }
}

void Generator::ReceiveAtServer(Micros now, Bytes packet) {
  Recorder& recorder = context_.GetRecorder();
  const DecodedPacket decoded = DecodePacket(packet);
  const PacketFields& fields = decoded.fields;
  if (fields.destination.address == config_.internet.sink_address) {
    recorder.RecordDefect(now, PacketDefect::kInvalidForwarded, kNoVm, fields);
  } else if (decoded.kind == DecodedPacket::Kind::kCorrupted) {
    recorder.RecordDefect(now, PacketDefect::kCorrupted, kNoVm, fields);
  } else if (decoded.kind == DecodedPacket::Kind::kError) {
    if (fields.destination.address == config_.internet.scanner_address) return;
    recorder.AppendRow(&RunRecord::server_errors,
                       ServerError{now, fields.source, fields.destination.address, fields.is_udp});
  } else if (decoded.kind == DecodedPacket::Kind::kBareAck) {
    recorder.RecordDefect(now, PacketDefect::kDuplicate, kNoVm, fields);
    recorder.AppendRow(&RunRecord::bare_acks, BareAck{now, fields.source, fields.destination});
  } else if (fields.tag.generator == config_.id) {
    AcceptArrival({now, fields});
  } else {
    output_.ForwardArrival({now, fields});
  }
}

void Generator::AcceptArrival(const ServerArrival& arrival) {
  const auto delivery = context_.GetRecorder().RecordServerReception(arrival);
  if (!delivery || delivery->flow->record.is_unanswered) return;
  Flow& flow = *delivery->flow;
  const Message& message = delivery->message;
  if (message.kind == MessageKind::kAuditAnswer) {
    flow.record.is_audit_unanswered = false;
    return;
  }
  if (message.kind == MessageKind::kProbe) probes_.RecordReception(arrival.time, flow, message);
  // The server reacts after the whole round trip, and its packets reach the gateway at once.
  context_.AddTimer(arrival.time + flow.server->round_trip, flow, FlowTimer::Kind::kServerReception,
                    message);
}

Micros Generator::RunTimers(Micros now) {
  if (now >= config_.workload.phases.GetEnd()) return kNoTime;
  schedule_time_ = std::min(now, schedule_time_ + kMaxScheduleStep);
  TimerQueue<FlowTimer>& timers = context_.GetTimers();
  while (timers.PopExpiredTimers(schedule_time_, due_timers_)) {
    for (const FlowTimer& timer : due_timers_) context_.GetFlows().PrefetchFlow(timer.flow);
    for (const FlowTimer& timer : due_timers_) RunTimer(now, timer);
  }
  AdvanceSweeps(now);
  context_.GetRecorder().RetireTransmissions(now - Recorder::kLossTimeout);
  probes_.OpenMissingProbes(now);
  schedule_.PopArrivals(schedule_time_, due_arrivals_);
  for (const FlowArrival& arrival : due_arrivals_) OpenFlow(now, arrival);

  Micros next_time = std::max(invalid_packets_.SendDuePackets(now), now + kTimerTick);
  if (schedule_time_ < now) return now;
  for (const Sweep& sweep : sweeps_) {
    next_time = std::min(next_time, std::max(sweep.interval.begin, now + kSweepStep));
  }
  return std::min({next_time, timers.GetNextExpiry(), schedule_.GetNextArrivalTime()});
}

void Generator::CloseFlows(std::vector<Ipv4Prefix> prefixes, Interval interval) {
  auto close_flow = [this, prefixes = std::move(prefixes)](Micros now, Flow& flow) {
    const auto contains_flow = [&](Ipv4Prefix prefix) {
      return prefix.Contains(flow.record.public_address);
    };
    if (std::none_of(prefixes.begin(), prefixes.end(), contains_flow)) return;
    if (flow.close_mode == CloseMode::kAbandon) flow.close_mode = CloseMode::kVmFin;
    RequestClose(now, flow);
  };
  sweeps_.push_back({interval, std::move(close_flow)});
}

RunRecord Generator::FinishRecord() {
  const Micros end = config_.workload.phases.GetEnd();
  Recorder& recorder = context_.GetRecorder();
  FlowTable& flows = context_.GetFlows();
  probes_.FinishProbes(end);
  recorder.RetireTransmissions(kNoTime);
  for (FlowSlot slot = 0; slot < flows.GetSlotCount(); ++slot) {
    Flow* flow = flows.FindFlowInSlot(slot);
    if (flow == nullptr) continue;
    flow->record.has_late_timer |= end - schedule_time_ > kMaxLag;
    recorder.SaveFlow(end, *flow);
  }
  RunRecord& record = recorder.GetRecord();
  if (end - schedule_time_ > kMaxLag) {
    record.harness_problems.push_back(fmt::format("generator {} ended {:.1f} s behind its schedule",
                                                  config_.id, ToSeconds(end - schedule_time_)));
  }
  record.generator_flows.push_back(
      {.flow_count = static_cast<uint32_t>(record.flows.size()), .generator = config_.id});
  return std::move(record);
}

void Generator::OpenFlow(Micros now, const FlowArrival& arrival) {
  const FlowClass& flow_class = config_.workload.flow_classes[arrival.flow_class];
  const ServerSet& set = config_.internet.sets[flow_class.destination_set];
  RandomStream random = arrival.random;
  const Server& server = set.servers[set.choice.DrawIndex(random)];
  const Flow* predecessor = random.DrawBernoulli(flow_class.tuple_reuse_fraction)
                                ? context_.TakeRecentlyClosedFlow(now, flow_class)
                                : nullptr;
  Flow* flow =
      predecessor == nullptr
          ? context_.CreateFlow(now, arrival.time, flow_class, arrival.vm, server, random)
          : context_.CreateFlow(now, arrival.time, flow_class, predecessor->record.vm,
                                *predecessor->server, random, predecessor->record.inside_port);
  if (flow == nullptr) return;
  flow->record.is_prefill = arrival.is_prefill;
  flow->record.allows_port_refusal = arrival.allows_port_refusal;
  if (flow_class.is_udp) {
    udp_.OpenFlow(now, *flow);
  } else {
    tcp_.OpenFlow(now, *flow);
  }
}

bool Generator::AnswerKeepalive(uint32_t vm, const PacketFields& keepalive) {
  const Flow* flow = context_.GetFlows().FindFlow(
      InsideTuple{vm, /*is_udp=*/false, keepalive.source, keepalive.destination.port});
  // A host whose packets are lost can outlast the hold time of a tuple. That is rare enough for a
  // scan.
  const auto had_tuple = [&](const FlowRecord& record) {
    return record.vm == vm && !record.is_udp && record.inside_port == keepalive.destination.port &&
           record.GetServerEndpoint() == keepalive.source;
  };
  if (keepalive.destination.address != config_.population.vms[vm].address ||
      (flow == nullptr &&
       std::ranges::none_of(context_.GetRecorder().GetRecord().flows, had_tuple))) {
    return false;
  }
  PacketFields answer{.source = keepalive.destination,
                      .destination = keepalive.source,
                      .sequence = keepalive.acknowledgment,
                      .tcp_flags = kTcpRst};
  if (flow != nullptr && flow->phase != FlowPhase::kStopped) {
    answer.sequence = flow->GetStream(Side::kVm).next_sequence;
    answer.acknowledgment = flow->GetStream(Side::kServer).received_sequence;
    answer.tcp_flags = kTcpAck;
  } else if (flow != nullptr && !flow->record.is_closed) {
    return true;  // An abandoned flow sends nothing more.
  }
  PacketBuffer buffer;
  output_.SendFromVm(vm, EncodeUntaggedSegment(answer, buffer));
  return true;
}

void Generator::ReceiveError(Micros now, uint32_t vm, const PacketFields& fields) {
  Flow* flow = context_.GetFlows().FindFlow(
      InsideTuple{vm, fields.is_udp, fields.source, fields.destination.port});
  if (flow == nullptr) return;
  if (flow->record.is_established) {
    flow->record.has_received_error |= flow->record.IsLive(now);
  } else if (flow->phase != FlowPhase::kStopped) {
    context_.FailConnect(now, *flow);
  }
}

void Generator::DeliverMessage(Micros now, Flow& flow, const Message& message) {
  if (flow.phase == FlowPhase::kStopped || now >= config_.workload.phases.GetEnd()) return;
  if (message.kind == MessageKind::kAudit) {
    SendAuditMessage(now, flow, MessageKind::kAuditAnswer, Side::kVm);
  } else if (flow.record.is_udp) {
    udp_.ReceiveMessage(now, flow, message);
  } else {
    if (message.kind == MessageKind::kProbe) probes_.AcknowledgeSegment(now, flow, message);
    tcp_.ReceiveMessage(now, flow, message);
  }
}

void Generator::RunTimer(Micros now, const FlowTimer& timer) {
  Flow* flow = context_.GetFlows().FindFlow(timer.flow);
  if (flow == nullptr) return;
  flow->record.has_late_timer |= now - schedule_time_ > kMaxLag;
  if (timer.kind != FlowTimer::Kind::kRelease && context_.StopIfExpired(now, *flow)) return;
  switch (timer.kind) {
    case FlowTimer::Kind::kServerReception:
      DeliverMessage(now, *flow, timer.message);
      break;
    case FlowTimer::Kind::kRetransmit:
      RetransmitIfDue(now, *flow, timer.message.sender);
      break;
    case FlowTimer::Kind::kExchange:
      RunPeriodicExchange(now, *flow);
      break;
    case FlowTimer::Kind::kProbe:
      probes_.SendSegment(now, *flow);
      break;
    case FlowTimer::Kind::kLifetime:
      RequestClose(now, *flow);
      break;
    case FlowTimer::Kind::kAudit:
      if (flow->record.is_audit_unanswered || !flow->is_audited) AuditFlow(now, *flow);
      break;
    case FlowTimer::Kind::kRelease:
      context_.ReleaseFlow(now, *flow);
      break;
  }
}

void Generator::RunPeriodicExchange(Micros now, Flow& flow) {
  if (flow.phase != FlowPhase::kOpen) return;
  context_.AddTimer(now + flow.flow_class->exchange_interval, flow, FlowTimer::Kind::kExchange);
  if (flow.record.is_udp) {
    udp_.StartExchange(now, flow);
  } else {
    tcp_.StartExchange(now, flow);
  }
}

void Generator::RetransmitIfDue(Micros now, Flow& flow, Side sender) {
  Micros& retransmit_time = flow.GetStream(sender).retransmit_time;
  if (schedule_time_ < retransmit_time) return;
  retransmit_time = kNoTime;
  if (flow.record.is_udp) {
    udp_.RepeatPackets(now, flow, sender);
  } else {
    tcp_.RetransmitSegments(now, flow, sender);
  }
}

void Generator::RequestClose(Micros now, Flow& flow) {
  if (flow.phase != FlowPhase::kOpen || now >= config_.workload.phases.GetAuditStart()) return;
  if (flow.record.IsProbe()) {
    probes_.RequestClose(flow);
    return;
  }
  flow.phase = FlowPhase::kCloseRequested;
  if (flow.record.is_udp) {
    udp_.CloseIfIdle(now, flow);
  } else {
    tcp_.CloseIfIdle(now, flow);
  }
}

void Generator::AuditFlow(Micros now, Flow& flow) {
  if (flow.phase == FlowPhase::kClosing || flow.record.is_unanswered) return;
  flow.phase = FlowPhase::kOpen;  // Cancels a close that still waits for an exchange.
  if (!flow.record.is_established) {
    const Micros last_time = config_.workload.phases.GetEnd() - kAuditAnswerTime;
    if (now >= last_time) return;
    return context_.AddTimer(std::min(now + kRepeatInterval, last_time), flow,
                             FlowTimer::Kind::kAudit);
  }
  context_.AddTimer(now + kRepeatInterval, flow, FlowTimer::Kind::kAudit);
  flow.is_audited = true;
  flow.record.is_audit_unanswered = true;
  SendAuditMessage(now, flow, MessageKind::kAudit, Side::kServer);
}

void Generator::SendAuditMessage(Micros now, Flow& flow, MessageKind kind, Side sender) {
  if (flow.record.is_udp) {
    context_.GetRecorder().SendMessage(now, flow, {kind, sender, kTagSize});
  } else {
    tcp_.SendUnreliableSegment(now, flow, {kind, sender});
  }
}

void Generator::AdvanceSweeps(Micros now) {
  FlowTable& flows = context_.GetFlows();
  for (Sweep& sweep : sweeps_) {
    if (schedule_time_ < sweep.interval.begin) continue;
    FlowSlot end_slot = flows.GetSlotCount();
    if (schedule_time_ < sweep.interval.end) {
      end_slot = end_slot * (schedule_time_ - sweep.interval.begin) / sweep.interval.GetDuration();
    }
    for (; sweep.next_slot < end_slot; ++sweep.next_slot) {
      Flow* flow = flows.FindFlowInSlot(sweep.next_slot);
      if (flow != nullptr && !context_.StopIfExpired(now, *flow)) sweep.visit_flow(now, *flow);
    }
  }
  std::erase_if(sweeps_,
                [this](const Sweep& sweep) { return schedule_time_ >= sweep.interval.end; });
}

}  // namespace shardnat::load
