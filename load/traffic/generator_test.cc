#include "load/traffic/generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "load/testing/model_gateway.h"
#include "load/testing/small_workload.h"

namespace shardnat::load {
namespace {

// ">" is outbound and "<" inbound. The letter is S, F or R for those flags, D for data, else A.
std::string DescribePacket(Side sender, const PacketFields& fields) {
  char letter = fields.payload_size > 0 ? 'D' : 'A';
  if ((fields.tcp_flags & kTcpSyn) != 0) letter = 'S';
  if ((fields.tcp_flags & kTcpFin) != 0) letter = 'F';
  if ((fields.tcp_flags & kTcpRst) != 0) letter = 'R';
  return {sender == Side::kVm ? '>' : '<', letter};
}

struct FlowTrace {
  std::string packets;
  std::vector<Micros> times;  // Relative to the start of the flow.
  std::vector<PacketFields> fields;
  FlowRecord record;
};

// Runs one flow of `flow_class`, and drops the packets with the positions `dropped_positions`.
FlowTrace TraceFlow(const FlowClass& flow_class, const std::set<size_t>& dropped_positions = {}) {
  Workload workload = CreateSmallWorkload();
  workload.phases = {0s, 0s, 15s, 4s};
  workload.probes.flow_count = 0;
  workload.tenant_groups[0].tenant_count = 1;
  workload.flow_classes = {flow_class};
  workload.events = {{.action = Action::kOpenFlows, .duration = 0s, .flows_per_tenant = 1}};
  FlowTrace trace;
  const auto record_packet = [&](Micros now, Side sender, uint32_t&, MutableBytes packet) {
    trace.fields.push_back(DecodePacket(packet).fields);
    trace.packets += (trace.times.empty() ? "" : " ") + DescribePacket(sender, trace.fields.back());
    trace.times.push_back(now);
    return !dropped_positions.contains(trace.times.size() - 1);
  };
  trace.record = RunAgainstModelGateway(workload, {.filter_packet = record_packet}).flows.at(0);
  return trace;
}

const FlowClass kFetch{.request = {1, 100, 600}, .response = {3, 1000, 1400}};

TEST(GeneratorTest, TcpFlowFollowsItsCloseMode) {
  const std::array<std::string, kCloseModeNames.size()> closes = {" >F <A <F >A", " <F >A >F <A",
                                                                  " >R", " <R", ""};
  for (size_t mode = 0; mode < closes.size(); ++mode) {
    FlowClass flow_class = kFetch;
    flow_class.close_weights = {};
    flow_class.close_weights[mode] = 1;
    const FlowTrace trace = TraceFlow(flow_class);
    EXPECT_EQ(trace.packets, ">S <S >A >D <D <D <D >A >A" + closes[mode]);
    EXPECT_EQ(trace.record.end > 7440s, closes[mode].empty());
  }
}

TEST(GeneratorTest, LostDataIsRetransmittedWithItsSequenceNumber) {
  const FlowTrace trace = TraceFlow(kFetch, {3, 4});
  EXPECT_THAT(trace.packets, testing::StartsWith(">S <S >A >D >D >D <D"));
  EXPECT_EQ(trace.fields[5].sequence, trace.fields[0].sequence + 1);
  EXPECT_EQ(trace.fields[6].acknowledgment,
            trace.fields[5].sequence + trace.fields[3].payload_size);
  EXPECT_NEAR(trace.record.application_stall_ms, 220 + 440, 3);
}

TEST(GeneratorTest, ProbeAcknowledgesAMissingSegmentOnlyOnceItCannotArrive) {
  Workload workload = CreateSmallWorkload();
  workload.phases = {0s, 0s, 4s, 2s};
  workload.flow_classes.clear();
  std::optional<PacketFields> dropped;
  Micros drop_time{};
  Micros ack_time = kNoTime;
  const auto filter = [&](Micros now, Side sender, uint32_t&, MutableBytes packet) {
    const PacketFields fields = DecodePacket(packet).fields;
    if (!dropped && now > 2s && sender == Side::kServer && fields.payload_size > 0) {
      dropped = fields;
      drop_time = now;
      return false;
    }
    if (dropped && sender == Side::kVm && fields.tag.flow == dropped->tag.flow &&
        static_cast<int32_t>(fields.acknowledgment - dropped->sequence) > 0) {
      ack_time = std::min(ack_time, now);
    }
    return true;
  };
  RunAgainstModelGateway(workload, {.filter_packet = filter});
  EXPECT_NEAR(ToSeconds(ack_time - drop_time), 1.1, 0.1);
}

// Keeps the last packet that a VM has sent, and delivers none.
struct VmPacketCapture final : PacketOutput {
  void SendFromVm(uint32_t vm, Bytes packet) override {
    last_vm = vm;
    last_fields = DecodePacket(packet).fields;
  }
  void SendFromServer(Bytes) override {}
  void ForwardArrival(const ServerArrival&) override {}

  uint32_t last_vm = kNoVm;
  PacketFields last_fields;
};

TEST(GeneratorTest, BareAckIsMisdeliveredUnlessAFlowOfTheVmHasItsEndpoints) {
  Workload workload = CreateSmallWorkload();
  workload.flow_classes.clear();
  workload.phases.measure = 60s;
  const Population population = CreatePopulation(workload, /*seed=*/1);
  const Internet internet = CreateInternet(workload, /*seed=*/1, 0, 1).value();
  const auto count_misdeliveries = [&](uint32_t address_offset, uint16_t port_offset,
                                       Micros delay = 0s) {
    VmPacketCapture output;
    Generator generator(
        {workload, population, internet, 1, 0, DivideHosts(population, std::array{1}).front(), {}},
        output);
    Micros now = 0s;
    for (; output.last_vm == kNoVm; now += 1ms) generator.RunTimers(now);
    PacketFields ack{.source = output.last_fields.destination,
                     .destination = output.last_fields.source,
                     .tcp_flags = kTcpAck};
    ack.destination.address.value += address_offset;
    ack.destination.port += port_offset;
    PacketBuffer buffer;
    const uint32_t vm = output.last_vm;
    for (const Micros end = now + delay; now < end; now += 2ms) generator.RunTimers(now);
    generator.ReceiveAtVm(now, vm, EncodeUntaggedSegment(ack, buffer));
    return generator.FinishRecord().defect_counts[static_cast<size_t>(PacketDefect::kMisdelivered)];
  };
  EXPECT_EQ(count_misdeliveries(/*address_offset=*/0, /*port_offset=*/0), 0);
  EXPECT_EQ(count_misdeliveries(/*address_offset=*/0, /*port_offset=*/1000), 1);
  EXPECT_EQ(count_misdeliveries(/*address_offset=*/1, /*port_offset=*/0), 1);
  // The connect has failed, and its tuple is free again.
  EXPECT_EQ(count_misdeliveries(/*address_offset=*/0, /*port_offset=*/0, 50s), 0);
  EXPECT_EQ(count_misdeliveries(/*address_offset=*/0, /*port_offset=*/1000, 50s), 1);
}

TEST(GeneratorTest, BareAckAtAServerIsRecordedWithItsEndpoints) {
  const Workload workload = CreateSmallWorkload();
  const Population population = CreatePopulation(workload, /*seed=*/1);
  const Internet internet = CreateInternet(workload, /*seed=*/1, 0, 1).value();
  VmPacketCapture output;
  Generator generator(
      {workload, population, internet, 1, 0, DivideHosts(population, std::array{1}).front(), {}},
      output);
  const PacketFields ack{.source = {{1}, 2}, .destination = {{3}, 4}, .tcp_flags = kTcpAck};
  PacketBuffer buffer;
  generator.ReceiveAtServer(0s, EncodeUntaggedSegment(ack, buffer));
  const RunRecord record = generator.FinishRecord();
  ASSERT_EQ(record.bare_acks.size(), 1);
  EXPECT_EQ(record.bare_acks[0].public_endpoint, ack.source);
  EXPECT_EQ(record.bare_acks[0].server_endpoint, ack.destination);
}

TEST(GeneratorTest, ConnectFailsAfterFourSyns) {
  const FlowTrace trace = TraceFlow(kFetch, {0, 1, 2, 3});
  EXPECT_THAT(trace.times, testing::ElementsAre(0s, 1s, 3s, 7s));
  EXPECT_TRUE(trace.record.has_connect_failed && trace.record.has_lost_first_packet);
  EXPECT_EQ(trace.record.end, 10s);
}

TEST(GeneratorTest, UnansweredFlowLivesForTheHandshakeTimeout) {
  const FlowTrace trace = TraceFlow({.unanswered_fraction = 1});
  EXPECT_EQ(trace.packets, ">S >S >S >S");
  EXPECT_EQ(trace.record.end, 7s + 60s);
}

TEST(GeneratorTest, HalfClosedFlowReceivesDataAndIsAuditedServerFirst) {
  const FlowClass flow_class{.lifetime_s = {.location = 100},
                             .initiator = Side::kServer,
                             .request = {1, 100, 100},
                             .is_half_closed = true};
  EXPECT_EQ(TraceFlow(flow_class).packets, ">S <S >A >F <D <A >A <A >A");
  EXPECT_FALSE(TraceFlow(flow_class, {7}).record.is_audit_unanswered);
  EXPECT_TRUE(TraceFlow(flow_class, {7, 9}).record.is_audit_unanswered);
}

TEST(GeneratorTest, FlowThatConnectsDuringTheAuditIsAuditedInTimeForAnAnswer) {
  Workload workload = CreateSmallWorkload();
  workload.phases = {0s, 0s, 1s, 3s};
  workload.probes.flow_count = 0;
  workload.flow_classes = {{.arrival_rate_per_s = 500, .lifetime_s = {.location = 1000}}};
  Micros last_audit_time{};
  const auto filter = [&](Micros now, Side sender, uint32_t&, MutableBytes packet) {
    if (DescribePacket(sender, DecodePacket(packet).fields) == "<A") last_audit_time = now;
    return now >= 3s;
  };
  RunAgainstModelGateway(workload, {.filter_packet = filter});
  EXPECT_NEAR(ToSeconds(last_audit_time), 3.9, 0.01);
}

TEST(GeneratorTest, UdpRequestIsRepeatedUntilItIsAnswered) {
  const FlowTrace trace =
      TraceFlow({.is_udp = true, .request = {1, 60, 60}, .response = {1, 80, 80}}, {0, 2});
  EXPECT_EQ(trace.packets, ">D >D <D >D <D");
  EXPECT_EQ(trace.times[3], 2s);
  EXPECT_EQ(trace.record.end, trace.times[4] + 5s);
}

TEST(GeneratorTest, UdpServerCanInitiateEveryExchange) {
  const FlowClass flow_class{.is_udp = true,
                             .lifetime_s = {.location = 3},
                             .initiator = Side::kServer,
                             .exchange_interval = 1s,
                             .request = {1, 100, 100}};
  EXPECT_EQ(TraceFlow(flow_class).packets, ">D <D <D <D <D");
}

TEST(GeneratorTest, PacketsThatTheGatewayDropsPostponeExpiry) {
  Workload workload = CreateSmallWorkload();
  workload.flow_classes = {{.unanswered_fraction = 1}};
  workload.probes.flow_count = 0;
  // The SYNs are sent at 5, 6, 8 and 12 s.
  workload.events = {{.action = Action::kOpenFlows, .duration = 0s, .flows_per_tenant = 1}};
  const auto drop_last_syn = [](Micros now, auto&&...) { return now < 10s; };
  EXPECT_EQ(RunAgainstModelGateway(workload, {.filter_packet = drop_last_syn}).flows.at(0).end,
            12s + 60s);
}

TEST(GeneratorTest, OfferedFlowsDoNotDependOnTheGateway) {
  Workload workload = CreateSmallWorkload();
  workload.probes.flow_count = 0;
  const auto list_flows = [&](const GatewayDefects& defects) {
    std::vector<std::tuple<Micros, uint32_t, Ipv4Address>> flows;
    for (const FlowRecord& flow : RunAgainstModelGateway(workload, defects).flows) {
      flows.emplace_back(flow.start, flow.vm, flow.server_address);
    }
    return flows;
  };
  EXPECT_TRUE(list_flows({}) == list_flows({.filter_packet = [](auto&&...) { return false; }}));
}

TEST(GeneratorTest, PrefillAndScaledArrivalsHaveTheirRates) {
  Workload workload = CreateSmallWorkload();
  workload.probes.flow_count = 0;
  workload.flow_classes = {
      {.arrival_rate_per_s = 100, .lifetime_s = {.location = 7}, .is_prefilled = true}};
  workload.events = {
      {.action = Action::kScaleArrivals, .at = 15s, .duration = 10s, .multiplier = 3}};
  std::map<int64_t, int> counts;  // By tens of seconds, with the prefill at -1.
  for (const FlowRecord& flow : RunAgainstModelGateway(workload).flows)
    ++counts[flow.is_prefill ? -1 : flow.start / 10s];
  EXPECT_EQ(counts[-1], 700);
  EXPECT_NEAR(counts[1], 1000, 100);
  EXPECT_NEAR(counts[2], 3000, 200);
  EXPECT_EQ(counts[5], 0);
}

TEST(GeneratorTest, BurstAboveTheThreadsCapacityOnlyDelaysFlows) {
  // The thread sends 2,000 packets/s. The flows need 1,300, and 5,200 from 10 s to 13 s.
  Workload workload = CreateSmallWorkload();
  workload.probes.flow_count = 0;
  workload.flow_classes = {kFetch};
  workload.flow_classes[0].arrival_rate_per_s = 100;
  workload.events = {{.action = Action::kScaleArrivals, .at = 5s, .duration = 3s, .multiplier = 4}};
  size_t data_packet_count = 0;
  const auto count_packet = [&](Micros, Side, uint32_t&, MutableBytes packet) {
    data_packet_count += DecodePacket(packet).fields.payload_size > 0;
    return true;
  };
  const RunRecord record =
      RunAgainstModelGateway(workload, {.packet_send_time = 500us, .filter_packet = count_packet});

  EXPECT_EQ(std::ranges::count_if(record.flows, [](auto& flow) { return !flow.is_established; }),
            0);
  EXPECT_EQ(data_packet_count,
            record.flows.size() * (kFetch.request.packet_count + kFetch.response.packet_count));
  // Flows that open late make the run invalid.
  EXPECT_EQ(record.buckets[GetBucketIndex(15s)].offered_flow_count, 0U);
  const TrafficBucket& later_bucket = record.buckets[GetBucketIndex(44s)];
  EXPECT_GT(later_bucket.offered_flow_count, 0U);
  EXPECT_EQ(later_bucket.offered_flow_count, later_bucket.scheduled_flow_count);
  EXPECT_THAT(record.harness_problems, testing::IsEmpty());
}

TEST(GeneratorTest, ScheduleThatIsUnfinishedAtTheEndMakesTheRunInvalid) {
  Workload workload = CreateSmallWorkload();
  workload.probes.flow_count = 0;
  EXPECT_THAT(RunAgainstModelGateway(workload, {.packet_send_time = 5ms}).harness_problems,
              testing::ElementsAre(testing::HasSubstr("behind its schedule")));
}

TEST(GeneratorTest, ServerWithSeveralPortsTakesMoreFlowsThanAVmHasPorts) {
  constexpr int kFlowCount = 40'000;
  Workload workload = CreateSmallWorkload();
  workload.phases = {0s, 0s, 2s, 2s};
  workload.probes.flow_count = 0;
  workload.tenant_groups = {{"one VM", 1, 1}};
  workload.destination_sets = {{.address_count = 1, .port = 8000, .port_count = 4}};
  workload.flow_classes = {{.lifetime_s = {.location = 1000}}};
  workload.events = {
      {.action = Action::kOpenFlows, .duration = 1s, .flows_per_tenant = kFlowCount}};
  std::set<std::pair<uint16_t, Endpoint>> tuples;
  std::set<Endpoint> servers;
  for (const FlowRecord& flow : RunAgainstModelGateway(workload).flows) {
    if (flow.is_established) tuples.emplace(flow.inside_port, flow.GetServerEndpoint());
    servers.insert(flow.GetServerEndpoint());
  }
  EXPECT_EQ(tuples.size(), kFlowCount);
  ASSERT_EQ(servers.size(), 4U);
  EXPECT_EQ(*servers.rbegin(), (Endpoint{servers.begin()->address, 8003}));
}

TEST(GeneratorTest, TuplesAreReusedOneToTwoSecondsAfterTheirClose) {
  Workload workload = CreateSmallWorkload();
  workload.flow_classes = {{.arrival_rate_per_s = 100, .tuple_reuse_fraction = 0.25}};
  std::map<std::tuple<uint32_t, uint16_t, Ipv4Address>, Micros> end_times;
  int reuse_count = 0;
  for (const FlowRecord& flow : RunAgainstModelGateway(workload).flows) {
    const auto [entry, is_new] =
        end_times.try_emplace({flow.vm, flow.inside_port, flow.server_address});
    const Micros age = flow.start - std::exchange(entry->second, flow.end);
    if (is_new || age >= 30s) continue;
    EXPECT_TRUE((Interval{1s, 2s + 1us}.Contains(age))) << age.count();
    ++reuse_count;
  }
  EXPECT_NEAR(reuse_count, 41 * 25, 100);
}

}  // namespace
}  // namespace shardnat::load
