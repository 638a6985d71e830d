// Replies to a VM that sends nothing, from replicas that lack its record.

#include "sim/scenarios/ownership_scenario.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {
namespace {

// Returns the slice to which `message` announces an attachment, if it does.
std::optional<SliceId> FindAnnouncedSlice(const Message& message) {
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(message.datagram);
  if (!header || header->hop.type != tunnel::Type::kHostMessage ||
      header->stamp.message_type != tunnel::MessageType::kAnnouncement) {
    return std::nullopt;
  }
  return header->hop.slice;
}

bool IsAnnouncement(const Message& message) { return FindAnnouncedSlice(message).has_value(); }

// One flow of a VM whose record no shard's watch delivers, and whose announcements reach only the
// flow's slice. Periodic hellos, which would repair a location by chance, are spread over many VMs.
class VmLocationScenario : public OwnershipScenario {
 public:
  VmLocationScenario() {
    for (uint8_t index = 0; index < 100; ++index) {
      cluster().AttachVm(TenantId{1}, Ipv4Address::FromOctets(10, 8, 0, index),
                         Node::Host(index % 2));
    }
    RunFor(1s);
    for (const Node shard : {kShardA, kShardB, kShardC, kShardD}) HoldWatch(shard);
    announcement_rule_ = network().DropMessages({.filter = [](const Message& message) {
      return FindAnnouncedSlice(message).value_or(kSlice) != kSlice;
    }});
    vm_ = cluster().AttachVm(TenantId{1}, Ipv4Address::FromOctets(10, 9, 0, 1), Node::Host(0));
    RunFor(100ms);
    EXPECT_TRUE(ConnectFlow(PlaceOnSlice({vm_}, kSlice)).is_established);
  }

  void MoveVm() { cluster().MoveVm(vm_, Node::Host(1)); }
  void AllowAllAnnouncements() { network().RemoveRule(announcement_rule_); }

 private:
  Vm vm_;
  Network::RuleId announcement_rule_;
};

TEST(VmLocationTest, LogCarriesTheFirstLocationAndEachMove) {
  for (const bool moves_vm : {false, true}) {
    VmLocationScenario sim;
    if (moves_vm) sim.MoveVm();
    sim.RunFor(100ms);
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(1s);
    sim.AuditAllFlows();
  }
}

TEST(VmLocationTest, HostRepeatsALostAnnouncement) {
  VmLocationScenario sim;
  sim.AllowAllAnnouncements();
  const Network::RuleId rule = sim.network().DropMessages({.filter = IsAnnouncement});
  sim.MoveVm();
  sim.RunFor(5s);
  EXPECT_GT(sim.network().GetMatchCount(rule), 0);
  sim.network().RemoveRule(rule);
  sim.RunFor(1100ms);
  sim.AuditAllFlows();

  const Network::RuleId later_rule = sim.network().DropMessages({.filter = IsAnnouncement});
  sim.RunFor(3s);
  EXPECT_EQ(sim.network().GetMatchCount(later_rule), 0);
}

}  // namespace
}  // namespace shardnat::sim
