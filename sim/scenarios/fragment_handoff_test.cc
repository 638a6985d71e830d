// A slice changes its owner between the fragments of a packet.

#include <gtest/gtest-spi.h>

#include "packet/fragmenter.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

// The parameter is the sender.
class FragmentHandoffTest : public testing::TestWithParam<Side> {
 protected:
  FragmentHandoffTest() {
    packet::SplitIntoFragments(
        flow_.BuildPacket(GetParam(),
                          {.payload = std::string(2000, 'x'), .ip_id = 1, .dont_fragment = false}),
        1400, [&](Bytes bytes) { fragments_.emplace_back(bytes.begin(), bytes.end()); });
  }

  FlowSpec MakeSpec() const {
    FlowSpec spec = sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kUdp}, kSlice);
    spec.inside_port = 40'000;
    return spec;
  }

  void SendFragment(size_t index) {
    flow_.SendPacket(GetParam(), fragments_.at(index));
    sim_.RunFor(10ms);
  }

  Scenario sim_;
  RawFlow flow_{sim_, MakeSpec()};
  const Node owner_ = sim_.GetOwner(kSlice);
  std::vector<packet::PacketBuffer> fragments_;
};

TEST_P(FragmentHandoffTest, PlannedHandoffKeepsAnIncompleteFragmentedPacket) {
  SendFragment(0);
  ASSERT_TRUE(sim_.administrator().EvacuateShard(owner_).ok());
  sim_.RunFor(500ms);
  ASSERT_NE(sim_.GetOwner(kSlice), owner_);
  SendFragment(1);
  EXPECT_EQ(CollectRawPackets(sim_).size(), fragments_.size());
}

TEST_P(FragmentHandoffTest, DrainKeepsAnIncompleteFragmentedPacket) {
  SendFragment(0);
  ASSERT_TRUE(sim_.administrator().DrainShard(owner_).ok());
  sim_.RunFor(500ms);
  SendFragment(1);
  EXPECT_EQ(CollectRawPackets(sim_).size(), fragments_.size());
}

// A known issue: the owner confirms a fragment to its router, and then has the only copy.
TEST_P(FragmentHandoffTest, CrashKeepsAnIncompleteFragmentedPacket) {
  sim_.RunFor(1s);  // Just after its start, a router keeps copies for longer.
  SendFragment(0);
  sim_.RunFor(100ms);
  sim_.cluster().CrashNode(owner_);
  sim_.RunFor(300ms);
  ASSERT_NE(sim_.GetOwner(kSlice), owner_);
  SendFragment(1);
  const size_t delivered_count = CollectRawPackets(sim_).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivered_count, fragments_.size()), "Which is: 0\n");
}

TEST_P(FragmentHandoffTest, ResumedOwnerCompletesNoPacketAboveTheMaximumAge) {
  SendFragment(0);
  sim_.RunFor(1s);  // The router's copy ends.
  sim_.cluster().PauseNode(owner_);
  sim_.RunFor(500ms);
  ASSERT_NE(sim_.GetOwner(kSlice), owner_);
  SendFragment(1);
  sim_.RunFor(1s);
  sim_.cluster().ResumeNode(owner_);
  sim_.RunFor(1s);
  EXPECT_TRUE(CollectRawPackets(sim_).empty());
}

INSTANTIATE_TEST_SUITE_P(Senders, FragmentHandoffTest, testing::Values(Side::kVm, Side::kServer));

}  // namespace
}  // namespace shardnat::sim
