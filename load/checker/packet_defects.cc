#include <fmt/core.h>

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "base/ids.h"
#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// Indexed by PacketDefect.
constexpr std::array<Metric, kPacketDefectCount> kMetrics = {
    Metric::kMisdeliveredPacketCount, Metric::kCorruptedPacketCount, Metric::kDuplicatePacketCount,
    Metric::kInvalidPacketForwardedCount};

// Returns nullptr if `packet` has no tag, or a tag that names no flow.
const FlowRecord* FindFlow(const RunRecord& record, const DefectivePacket& packet) {
  for (const GeneratorFlows& flows : record.generator_flows) {
    if (packet.has_tag && flows.generator == packet.generator &&
        packet.generator_flow < flows.flow_count) {
      return &record.flows[flows.flow + packet.generator_flow];
    }
  }
  return nullptr;
}

std::string DescribePacket(const ObservedRun& run, const DefectivePacket& packet) {
  std::string text = fmt::format(
      "at {:.3f} s {} received {} {} > {}", ToSeconds(packet.time),
      packet.vm == kNoVm ? "a server" : fmt::format("VM {} of tenant {}", packet.vm, packet.tenant),
      packet.is_udp ? "UDP" : "TCP", ToString(packet.source), ToString(packet.destination));
  if (const FlowRecord* flow = FindFlow(run.GetRecord(), packet)) {
    text += fmt::format(" (through shard-{}), a packet of: {}", run.GetOwner(*flow, packet.time),
                        run.DescribeFlow(*flow));
  }
  return text;
}

// No tag names the flow of a bare ACK, so its endpoints must be those of some TCP flow.
void CheckBareAcks(const RunRecord& record, Verdict& verdict) {
  absl::flat_hash_set<std::pair<Endpoint, Endpoint>> unknown_endpoints;
  for (const BareAck& ack : record.bare_acks)
    unknown_endpoints.emplace(ack.public_endpoint, ack.server_endpoint);
  if (unknown_endpoints.empty()) return;
  const auto accept_endpoint = [&](const FlowRecord& flow, Endpoint public_endpoint) {
    if (!flow.is_udp) unknown_endpoints.erase({public_endpoint, flow.GetServerEndpoint()});
  };
  for (const FlowRecord& flow : record.flows) {
    if (flow.IsAdmitted()) accept_endpoint(flow, flow.GetPublicEndpoint());
  }
  for (const StrayPacket& packet : record.stray_packets)
    accept_endpoint(record.flows[packet.flow], packet.public_endpoint);
  for (const BareAck& ack : record.bare_acks) {
    if (!unknown_endpoints.contains({ack.public_endpoint, ack.server_endpoint})) continue;
    verdict.CountViolation(Metric::kMisdeliveredPacketCount, [&] {
      return fmt::format("at {:.3f} s a server received the bare ACK {} > {}, which has no flow",
                         ToSeconds(ack.time), ToString(ack.public_endpoint),
                         ToString(ack.server_endpoint));
    });
  }
}

}  // namespace

void CheckPacketDefects(const ObservedRun& run, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  for (size_t defect = 0; defect < kPacketDefectCount; ++defect) {
    verdict.metrics[kMetrics[defect]] = record.defect_counts[defect];
  }
  double delivered_count = 0;
  for (const TrafficBucket& bucket : record.buckets)
    delivered_count += bucket.delivered_packet_count;
  verdict.metrics[Metric::kDuplicatePacketFraction] =
      verdict.metrics[Metric::kDuplicatePacketCount] / std::max(delivered_count, 1.0);
  std::vector<DefectivePacket> packets(record.defective_packets.begin(),
                                       record.defective_packets.end());
  std::ranges::stable_sort(packets, {}, &DefectivePacket::time);
  for (const DefectivePacket& packet : packets) {
    std::vector<std::string>& examples = verdict.examples[kMetrics.at(ToNumber(packet.defect))];
    if (examples.size() < kMaxExampleCount) examples.push_back(DescribePacket(run, packet));
  }
  CheckBareAcks(record, verdict);
}

}  // namespace shardnat::load
