// The short timeout of a DNS session across changes of owner.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using replication::Role;

// The first datagram of a RawFlow has no ID, so the test sends all of them.
class DnsScenario : public OwnershipScenario {
 public:
  void SendQuery(char id) {
    cluster().SendFromVm(spec_.vm.id, BuildMessage({spec_.vm.address, 40'000}, server_, id));
    public_endpoint_ = packet::ParsePacket(CollectRawPackets(*this).at(0).bytes).flow_source;
  }
  bool IsResponseDelivered(char id) {
    cluster().SendFromInternet(BuildMessage(server_, public_endpoint_, id));
    return !CollectRawPackets(*this).empty();
  }
  void ChangeOwner(bool is_crash) {
    if (is_crash) {
      cluster().CrashNode(kShardA);
    } else {
      ASSERT_TRUE(administrator().EvacuateShard(kShardA).ok());
    }
    ASSERT_TRUE(WaitForRole(kShardB, Role::kOwner));
    RunFor(200ms);
    traffic().TakeRawPackets();
  }

 private:
  static packet::PacketBuffer BuildMessage(Endpoint source, Endpoint destination, char id) {
    return packet::BuildPacket({.protocol = packet::Protocol::kUdp,
                                .source = source,
                                .destination = destination,
                                .payload = std::string(400, id)});
  }

  const FlowSpec spec_ = MakeFlowSpec(packet::Protocol::kUdp);
  const Endpoint server_{spec_.remote.address, packet::udp::kDnsPort};
  Endpoint public_endpoint_;
};

TEST(DnsTest, LateResponseToAQueryThatTheBuddyMissedIsDelivered) {
  DnsScenario sim;
  sim.SendQuery('a');
  ASSERT_TRUE(sim.IsResponseDelivered('a'));
  sim.RunFor(2s);
  sim.CutLinks({kShardA}, {kAllShards});
  sim.SendQuery('b');
  sim.RunFor(50ms);
  sim.ChangeOwner(/*is_crash=*/true);
  sim.RunFor(40s);
  EXPECT_TRUE(sim.IsResponseDelivered('b'));
}

// A repeated ID makes the host give up matching responses.
TEST(DnsTest, MovedFlowNeedsNoBuddy) {
  for (const auto& [next_id, has_query_before_fault] :
       {std::pair('a', true), std::pair('a', false), std::pair('b', true), std::pair('b', false)}) {
    DnsScenario sim;
    sim.SendQuery('a');
    sim.SendQuery(next_id);
    sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
    sim.RunFor(1s);
    if (has_query_before_fault) sim.SendQuery('c');
    sim.CutLinks({kAllShards}, {kStore});
    sim.cluster().CrashNode(kShardB);
    sim.RunFor(15s);
    sim.SendQuery('d');
    EXPECT_TRUE(sim.IsResponseDelivered('d'));
  }
}

TEST(DnsTest, ExchangeThatContinuesAfterAMoveEndsWithItsLastResponse) {
  DnsScenario sim;
  sim.SendQuery('a');
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(1s);
  sim.SendQuery('b');
  ASSERT_TRUE(sim.IsResponseDelivered('a'));
  sim.RunFor(20s);
  ASSERT_TRUE(sim.IsResponseDelivered('b'));
  sim.RunFor(20s);
  EXPECT_TRUE(sim.cluster().ListSessions(kShardA, sim.kSlice).empty());
}

TEST(DnsTest, OutstandingQuerySurvivesAChangeOfOwner) {
  for (const bool is_crash : {true, false}) {
    DnsScenario sim;
    sim.SendQuery('a');
    sim.SendQuery('b');
    sim.ChangeOwner(is_crash);
    ASSERT_TRUE(sim.IsResponseDelivered('a'));
    sim.RunFor(40s);
    EXPECT_TRUE(sim.IsResponseDelivered('b')) << is_crash;
  }
}

TEST(DnsTest, AnsweredSessionKeepsItsShortTimeoutThroughAHandoff) {
  DnsScenario sim;
  sim.SendQuery('a');
  sim.SendQuery('b');
  ASSERT_TRUE(sim.IsResponseDelivered('b') && sim.IsResponseDelivered('a'));
  sim.ChangeOwner(/*is_crash=*/false);
  sim.RunFor(11s);
  EXPECT_FALSE(sim.IsResponseDelivered('a'));
}

}  // namespace
}  // namespace shardnat::sim
