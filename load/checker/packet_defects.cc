#include <fmt/core.h>

#include <algorithm>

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
}

}  // namespace shardnat::load
