#include "bench/generator/traffic_source.h"

#include <fmt/format.h>

#include <algorithm>

#include "packet/packet_view.h"

namespace shardnat::bench {
namespace {

using packet::Protocol;

constexpr uint64_t kTcpPacketPercent = 89;
constexpr size_t kTcpHeadersSize = 40;
// A generator that was stalled for longer skips the excess instead of sending it as one burst. The
// harness sees the shortfall in the number of packets sent.
constexpr Duration kMaxCatchUp = 500us;

}  // namespace

TrafficSource::TrafficSource(Side side, const Population& population, uint32_t lane,
                             uint32_t long_flow_count, Connector& connector)
    : side_(side),
      population_(population),
      long_flow_count_(long_flow_count),
      connector_(connector),
      random_(lane * 2 + ToNumber(side)),
      next_short_flow_id_(long_flow_count + lane) {
  for (uint32_t id = lane; id < long_flow_count; id += population.GetLaneCount()) {
    const Flow flow = population.GetFlow(id);
    (flow.protocol == Protocol::kTcp ? tcp_ranking_ : udp_ranking_)
        .indexes.push_back(long_flows_.size());
    long_flows_.push_back({flow});
  }
  for (FlowRanking* ranking : {&tcp_ranking_, &udp_ranking_}) {
    ranking->distribution = ZipfDistribution(ranking->indexes.size());
  }
}

void TrafficSource::StartTrial(const Trial& trial) {
  trial_ = trial;
  result_ = {};
  credit_time_ = trial.start_time;
  next_open_index_ = 0;
}

TrialResult TrafficSource::GetResult() const {
  TrialResult result = result_;
  if (side_ == Side::kInside) {
    result.unestablished_flow_count =
        std::count_if(long_flows_.begin(), long_flows_.end(),
                      [](const FlowState& state) { return !state.is_established; });
  }
  return result;
}

void TrafficSource::SendPackets(Time now) {
  for (const Answer& answer : answers_) SendProbe(now, answer.state, answer.step);
  answers_.clear();
  if (now < trial_.start_time || now >= trial_.end_time) return;

  const double seconds = ToSeconds(std::min(now - std::exchange(credit_time_, now), kMaxCatchUp));
  for (data_credit_ += seconds * trial_.data_rate; data_credit_ >= 1; --data_credit_) SendData(now);
  if (side_ == Side::kOutside) return;
  for (open_credit_ += seconds * trial_.open_rate; open_credit_ >= 1; --open_credit_)
    OpenLongFlow(now);
  short_flow_credit_ += seconds * trial_.short_flow_rate;
  for (; short_flow_credit_ >= 1; --short_flow_credit_) OpenShortFlow(now);
}

void TrafficSource::OpenLongFlow(Time now) {
  while (next_open_index_ < long_flows_.size()) {
    const FlowState& state = long_flows_[next_open_index_++];
    if (!state.is_established) return SendProbe(now, state, Step::kOpen);
  }
}

void TrafficSource::OpenShortFlow(Time now) {
  Flow flow;
  do {
    flow = population_.GetFlow(next_short_flow_id_);
    next_short_flow_id_ += population_.GetLaneCount();
  } while (flow.protocol == Protocol::kUdp && !trial_.has_short_udp_flows);
  ++result_.started_flow_count;
  SendProbe(now, {flow}, Step::kOpen);
}

void TrafficSource::SendData(Time now) {
  const uint64_t bits = random_();
  const FlowRanking& ranking = (bits >> 32) % 100 < kTcpPacketPercent ? tcp_ranking_ : udp_ranking_;
  FlowState& state = long_flows_[ranking.indexes[ranking.distribution.GetRank(bits)]];
  const size_t size = trial_.packet_size != 0 ? trial_.packet_size : DrawPacketSize();
  SendProbe(now, state, Step::kData, size);
  state.sequence += size - kTcpHeadersSize;
}

// The mean is 918 bytes, and 871 together with the packets of one short flow per 78 packets.
size_t TrafficSource::DrawPacketSize() {
  const uint64_t permille = random_.DrawBelow(1000);
  if (permille < 615) return kMaxProbeSize;
  return permille < 920 ? 64 : 100 + random_.DrawBelow(731);
}

void TrafficSource::SendProbe(Time now, const FlowState& state, Step step, size_t size) {
  const Flow& flow = state.flow;
  const bool is_inside = side_ == Side::kInside;
  const Probe probe = {.flow_id = flow.id,
                       .step = step,
                       .send_time = now,
                       .protocol = flow.protocol,
                       .source = is_inside ? flow.inside : flow.remote,
                       .destination = is_inside ? flow.remote : state.public_endpoint,
                       .sequence = state.sequence,
                       .acknowledgment = state.acknowledgment,
                       .size = size};
  connector_.SendPacket(now, flow.vm_index, BuildProbe(probe, buffer_));
  ++(step == Step::kData ? result_.data : result_.control).sent;
}

void TrafficSource::ReceivePacket(Time now, Ipv4Address vm_address, Bytes packet) {
  // A copy without its payload, or a host agent's probe of a socket. It is not counted as received,
  // so data that arrives only in this form counts as lost.
  if (IsBareAck(packet, side_ == Side::kInside ? kServerPrefix : kPublicPrefix)) return;
  const std::optional<Probe> probe = ParseProbe(packet, now);
  if (!probe) return CountWrongPacket(packet);
  const bool is_long = probe->flow_id < long_flow_count_;
  FlowState short_flow;
  if (!is_long) short_flow.flow = population_.GetFlow(probe->flow_id);
  FlowState& state =
      is_long ? long_flows_[probe->flow_id / population_.GetLaneCount()] : short_flow;
  if (!VerifyAddresses(*probe, vm_address, state)) return CountWrongPacket(packet);
  if (probe->send_time + 1us < trial_.start_time) return;  // An earlier trial counted it as lost.

  result_.delays.AddDelay(now - probe->send_time);
  if (probe->step == Step::kData) {
    ++result_.data.received;
    state.acknowledgment = probe->sequence + probe->size - kTcpHeadersSize;
  } else {
    ++result_.control.received;
    HandleStep(probe->step, state);
  }
}

void TrafficSource::CountWrongPacket(Bytes packet) {
  if (result_.wrong_packet_count++ > 0) return;
  fmt::print(stderr, "a wrong packet of {} bytes starts with {:02x}\n", packet.size(),
             fmt::join(packet.first(std::min(packet.size(), kMinProbeSize)), ""));
}

bool TrafficSource::VerifyAddresses(const Probe& probe, Ipv4Address vm_address,
                                    FlowState& state) const {
  const Flow& flow = state.flow;
  if (probe.flow_id != flow.id || probe.protocol != flow.protocol) return false;
  if (side_ == Side::kInside) {
    return vm_address == flow.inside.address && probe.source == flow.remote &&
           probe.destination == flow.inside;
  }
  if (state.public_endpoint == Endpoint()) state.public_endpoint = probe.source;
  return kPublicPrefix.Contains(probe.source.address) && probe.source == state.public_endpoint &&
         probe.destination == flow.remote;
}

void TrafficSource::HandleStep(Step step, FlowState& state) {
  const bool is_short = state.flow.id >= long_flow_count_;
  switch (step) {
    case Step::kOpen:
      return answers_.push_back({state, Step::kOpenReply});
    case Step::kOpenReply:
      state.is_established = true;
      if (state.flow.protocol == Protocol::kTcp) {
        answers_.push_back({state, Step::kOpenAck});
        if (is_short) answers_.push_back({state, Step::kClose});
      } else if (is_short) {
        ++result_.completed_flow_count;
      }
      return;
    case Step::kClose:
      return answers_.push_back({state, Step::kCloseReply});
    case Step::kCloseReply:
      return answers_.push_back({state, Step::kCloseAck});
    case Step::kCloseAck:
      ++result_.completed_flow_count;
      return;
    case Step::kData:
    case Step::kOpenAck:
      return;
  }
}

}  // namespace shardnat::bench
