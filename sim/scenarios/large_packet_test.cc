// TCP streams of 64 KB packets lose and corrupt
// nothing when their slice changes its owner or its buckets.

#include <set>

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

enum class Change : uint8_t {
  kNone,
  kCrash,
  kPause,
  kCutFromOneRouter,
  kCutFromRouters,
  kEvacuation,
  kDrain
};

constexpr int kStreamCount = 4;
constexpr uint16_t kSegmentSize = 1360;
constexpr size_t kSegmentsPerPacket = 45;
constexpr uint16_t kFirstServerPort = 5000;

// One direction of a connection.
class Stream {
 public:
  packet::PacketSpec MakeNextPacket(Random& random) {
    packet::PacketSpec spec{.sequence = static_cast<uint32_t>(1 + sent_bytes_.size()), .ack = 1};
    spec.payload.resize(kSegmentsPerPacket * kSegmentSize);
    std::ranges::generate(spec.payload, [&] { return static_cast<char>(random()); });
    sent_bytes_ += spec.payload;
    return spec;
  }

  void ReceiveSegment(const packet::PacketView& segment) {
    const uint32_t offset = segment.GetTcpSequence() - 1;
    ASSERT_TRUE(AsStringView(segment.GetPayload()) == sent_bytes_.substr(offset, kSegmentSize))
        << "at offset " << offset;
    received_offsets_.insert(offset);
  }

  size_t CountMissingSegments() const {
    return sent_bytes_.size() / kSegmentSize - received_offsets_.size();
  }

 private:
  std::string sent_bytes_;
  std::set<uint32_t> received_offsets_;
};

struct Connection {
  FlowSpec spec;
  RawFlow flow;
  Stream outbound{};
  Stream inbound{};
};

class LargePacketTest : public testing::TestWithParam<Change> {
 protected:
  LargePacketTest() {
    for (int index = 0; index < kStreamCount; ++index) {
      FlowSpec spec = sim_.MakeFlowSpec(packet::Protocol::kTcp, index);
      spec.inside_port = 40'000;
      spec.remote.port = kFirstServerPort + index;
      connections_.push_back({spec, RawFlow(sim_, spec)});
    }
  }

  // The last packets are on their way to the owner when it returns.
  void SendPackets(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      sim_.RunFor(10ms);
      for (auto& [spec, flow, outbound, inbound] : connections_) {
        sim_.cluster().SendLargeFromVm(
            spec.vm.id, flow.BuildPacket(Side::kVm, outbound.MakeNextPacket(sim_.random())),
            kSegmentSize);
        sim_.cluster().SendLargeFromInternet(
            flow.BuildPacket(Side::kServer, inbound.MakeNextPacket(sim_.random())), kSegmentSize);
      }
    }
  }

  void MakeChange(Change change) {
    if (change == Change::kCrash) sim_.cluster().CrashNode(kShardA);
    if (change == Change::kPause) sim_.cluster().PauseNode(kShardA, PausePoint::kBeforeSend);
    if (change == Change::kCutFromOneRouter) sim_.CutLinks({kShardA}, {Node::Router(0)});
    if (change == Change::kCutFromRouters) sim_.CutLinks({kShardA}, {kAllRouters});
    if (change == Change::kEvacuation) {
      ASSERT_TRUE(sim_.administrator().EvacuateShard(kShardA).ok());
    } else if (change == Change::kDrain) {
      ASSERT_TRUE(sim_.administrator().DrainShard(kShardA).ok());
    }
  }

  void ReceiveSegments() {
    for (const auto& [vm, bytes] : CollectRawPackets(sim_)) {
      ASSERT_TRUE(packet::HasValidChecksums(bytes));
      const packet::PacketView segment = packet::ParsePacket(bytes);
      const Endpoint server = vm ? segment.flow_source : segment.flow_destination;
      auto& [spec, flow, outbound, inbound] = connections_.at(server.port - kFirstServerPort);
      if (vm) {
        ASSERT_EQ(*vm, spec.vm.id);
        ASSERT_EQ(segment.flow_destination, (Endpoint{spec.vm.address, spec.inside_port}));
      } else {
        ASSERT_EQ(segment.flow_source, flow.GetPublicEndpoint());
      }
      (vm ? inbound : outbound).ReceiveSegment(segment);
    }
  }

  OwnershipScenario sim_{{.host_count = kStreamCount}};
  std::vector<Connection> connections_;
};

INSTANTIATE_TEST_SUITE_P(Changes, LargePacketTest,
                         testing::Values(Change::kNone, Change::kCrash, Change::kPause,
                                         Change::kCutFromOneRouter, Change::kCutFromRouters,
                                         Change::kEvacuation, Change::kDrain));

TEST_P(LargePacketTest, EverySegmentArrivesIntact) {
  SendPackets(2);
  MakeChange(GetParam());
  SendPackets(12);
  sim_.network().RemoveAllRules();
  sim_.cluster().ResumeNode(kShardA);
  SendPackets(3);
  ReceiveSegments();
  for (const Connection& connection : connections_) {
    EXPECT_EQ(connection.outbound.CountMissingSegments(), 0);
    EXPECT_EQ(connection.inbound.CountMissingSegments(), 0);
  }
}

TEST_F(LargePacketTest, ReplayOfFirstDataCutsOnlyTheFirstSegment) {
  sim_.cluster().CrashNode(kShardA);
  auto& [spec, flow, outbound, inbound] = connections_.front();
  sim_.cluster().SendLargeFromVm(
      spec.vm.id, flow.BuildPacket(Side::kVm, outbound.MakeNextPacket(sim_.random())),
      kSegmentSize);
  sim_.RunFor(100ms);
  const std::vector<RawPacket> segments = CollectRawPackets(sim_);
  ASSERT_EQ(segments.size(), kSegmentsPerPacket);
  for (const auto& [vm, bytes] : segments) {
    const packet::PacketView segment = packet::ParsePacket(bytes);
    EXPECT_EQ(segment.GetPayload().size(), segment.GetTcpSequence() == 1 ? 0 : kSegmentSize);
  }
}

}  // namespace
}  // namespace shardnat::sim
