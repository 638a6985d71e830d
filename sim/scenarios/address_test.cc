// Dedicated addresses, added shared addresses, and the drain of one address.

#include <set>

#include "sim/scenarios/scenario.h"
#include "store/actions.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

using store::AddressState;
using store::SliceKind;

constexpr TenantId kFirstTenant{1};
constexpr TenantId kSecondTenant{2};
constexpr int kPortsPerAddress = 64;
constexpr Duration kSessionLifetime = 20s;
constexpr size_t kServerCount = 16;

Options GetOptions() {
  Options options{.shard_count = 5, .map_delay = 3s};
  UseShortTimers(options);
  SetPortCount(options, kPortsPerAddress);
  options.shard.slice.nat.timeouts.tcp_established = kSessionLifetime;
  return options;
}

class AddressScenario : public Scenario {
 public:
  using Flows = std::vector<const Flow*>;

  explicit AddressScenario(const Options& options = GetOptions()) : Scenario(options) {}

  // Adds a /32, and returns its address.
  Ipv4Address AddAddress(SliceKind kind = SliceKind::kDedicatedGroup) {
    const Ipv4Address address = Ipv4Address::FromOctets(198, 19, 0, added_count_++);
    EXPECT_TRUE(administrator().AddAddresses({address}, kind, /*shard_limit=*/2).ok());
    EXPECT_TRUE(WaitUntilHealthy());
    return address;
  }
  Ipv4Address AddAndAllocate(TenantId tenant = kFirstTenant) {
    AddAddress();
    const Ipv4Address address = administrator().AllocateAddress(tenant).value();
    WaitForCommits();
    return address;
  }
  void WaitForCommits() {
    EXPECT_TRUE(RunUntil([&] { return address_checker().AreChangesCommitted(); }, 3s));
  }

  SliceId GetGroup(Ipv4Address address) {
    return FindSliceOfAddress(*store().state(), address)->id;
  }
  AddressState GetState(Ipv4Address address) {
    const store::ClusterState& state = *store().state();
    return GetAddressState(state, *FindSliceOfAddress(state, address),
                           GetAddressRecord(state, address));
  }
  bool WaitForState(Ipv4Address address, AddressState state, Duration timeout) {
    return RunUntil([&] { return GetState(address) == state; }, timeout, 10ms);
  }

  // Opens one flow to each server, and expects each to be established by its first packet.
  Flows ConnectFlows(TenantId tenant = kFirstTenant, size_t count = kServerCount) {
    Flows flows;
    for (size_t index = 0; index < count; ++index) {
      flows.push_back(&ConnectFlow(
          {.vm = GetVm(ToNumber(tenant), index % 2), .remote = {GetServerAddress(index), 443}}));
      EXPECT_TRUE(flows.back()->is_established) << ToString(*flows.back());
    }
    return flows;
  }
  void AuditFlows(const Flows& flows) {
    for (const Flow* flow : flows) EXPECT_TRUE(AuditFlow(*flow)) << ToString(*flow);
  }
  void CloseFlows(const Flows& flows) {
    for (const Flow* flow : flows) traffic().CloseFlow(*flow, Side::kVm);
  }
  // The shard learns no tenant's record from its watch or from the exchange of records.
  void FreezeTenants(Node shard) {
    HoldWatch(shard);
    const auto has_tenant_records = [](const Message& message) {
      return std::ranges::any_of(ParseFrames(message.datagram), [](const Frame& frame) {
        return frame.type == FrameType::kTenantRecords ||
               (frame.type == FrameType::kSliceMessage &&
                LoadUnaligned<tunnel::TopicHeader>(frame.body.data()).topic ==
                    tunnel::Topic::kTenantRecords);
      });
    };
    network().DropMessages({.from = {kAllShards, kAllRouters},
                            .to = {shard},
                            .channel = Channel::kDatagram,
                            .filter = has_tenant_records});
  }
  void LoseSlice(SliceId slice) {
    const std::array shards = {GetOwner(slice), GetBuddy(slice)};
    for (const Node shard : shards) cluster().CrashNode(shard);
    for (const Node shard : shards) cluster().StartNode(shard);
    EXPECT_TRUE(WaitForFailback());
    EXPECT_EQ(GetSlice(slice).reset_count, 1);
  }
  // Until the groups have started `count` times to admit a tenant's flows without referrals.
  bool WaitUntilHomed(uint64_t count = 1) {
    return RunUntil([&] { return cluster().GetCounter(kAllShards, "shard.tenant_homed") >= count; },
                    1s, 10ms);
  }
  std::optional<SliceId> GetHomeGroup() {
    return store().state()->tenants.Find(kFirstTenant)->addresses.home_group;
  }
  static Selector SelectFrames(FrameType type) {
    return {.channel = Channel::kDatagram, .filter = [type](const Message& message) {
              return ContainsFrame(message.datagram, type);
            }};
  }
  uint64_t CountRefusals(const std::string& reason) {
    return cluster().GetCounter(kAllShards, "shard.refused." + reason);
  }

 private:
  uint8_t added_count_ = 0;
};

std::set<Ipv4Address> ListAddresses(const AddressScenario::Flows& flows) {
  std::set<Ipv4Address> addresses;
  for (const Flow* flow : flows)
    addresses.insert(flow->public_endpoint.value_or(Endpoint()).address);
  return addresses;
}

TEST(AddressTest, NewFlowsFollowAnAllocationAndAReleaseAndOldOnesKeepTheirAddresses) {
  AddressScenario scenario;
  const auto shared_flows = scenario.ConnectFlows();
  const Ipv4Address address = scenario.AddAndAllocate();
  const auto dedicated_flows = scenario.ConnectFlows();
  EXPECT_EQ(ListAddresses(dedicated_flows), std::set{address});
  EXPECT_FALSE(ListAddresses(scenario.ConnectFlows(kSecondTenant)).contains(address));

  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  scenario.WaitForCommits();
  EXPECT_FALSE(ListAddresses(scenario.ConnectFlows()).contains(address));
  EXPECT_FALSE(scenario.WaitForState(address, AddressState::kFree, 5s));
  scenario.AuditFlows(shared_flows);
  scenario.AuditFlows(dedicated_flows);

  scenario.CloseFlows(dedicated_flows);
  ASSERT_TRUE(scenario.WaitForState(address, AddressState::kFree, 5s));
  EXPECT_EQ(scenario.administrator().AllocateAddress(kSecondTenant).value(), address);
  scenario.WaitForCommits();
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows(kSecondTenant)), std::set{address});
}

TEST(AddressTest, LaterBlockOfAGroupSurvivesACrashADrainAndARemoval) {
  AddressScenario scenario;
  scenario.AddAndAllocate(kSecondTenant);
  scenario.AddAndAllocate(kSecondTenant);
  const Ipv4Address address = scenario.AddAndAllocate();
  const SliceId group = scenario.GetGroup(address);
  ASSERT_FALSE(scenario.GetSlice(group).prefix.Contains(address));
  const Node native = scenario.GetOwner(group);
  const FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, SliceId{4});
  const Flow& flow = scenario.ConnectFlow(spec);

  scenario.cluster().CrashNode(native);
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  EXPECT_TRUE(scenario.AuditFlow(flow));
  scenario.cluster().StartNode(native);
  ASSERT_TRUE(scenario.WaitForFailback());
  ASSERT_EQ(scenario.GetOwner(group), native);

  ASSERT_TRUE(scenario.administrator().DrainShard(native).ok());
  ASSERT_TRUE(scenario.RunUntil(
      [&] { return IsDrained(*scenario.store().state(), native.ToShardId()); }, 10s, 10ms));
  ASSERT_TRUE(scenario.administrator().RemoveShard(native).ok());
  scenario.RunFor(2s);
  scenario.cluster().CrashNode(native);
  EXPECT_TRUE(scenario.AuditFlow(flow));
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows()), std::set{address});
}

TEST(AddressTest, FullAddressRefusesUnderItsOwnReasonUntilTheTenantHasAnother) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows(kFirstTenant, kPortsPerAddress)),
            std::set{address});
  EXPECT_EQ(scenario.ConnectFlow({scenario.GetVm()}).refusal_count, 1);
  EXPECT_EQ(scenario.CountRefusals("dedicated_ports_exhausted"), 1);
  EXPECT_EQ(scenario.CountRefusals("ports_exhausted"), 0);

  const Ipv4Address second = scenario.AddAndAllocate();
  ASSERT_NE(scenario.GetGroup(second), scenario.GetGroup(address));
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows()), std::set{second});
}

TEST(AddressTest, SessionCapCountsSharedAndDedicatedSessions) {
  AddressScenario scenario;
  scenario.administrator().SetTenantSettings(kFirstTenant, {.session_cap = 10});
  scenario.RunFor(500ms);
  scenario.ConnectFlows(kFirstTenant, 4);
  scenario.AddAndAllocate();
  scenario.ConnectFlows(kFirstTenant, 6);
  EXPECT_EQ(scenario.ConnectFlow({scenario.GetVm()}).refusal_count, 1);
  EXPECT_EQ(scenario.CountRefusals("session_cap"), 1);
}

TEST(AddressTest, HomeKeepsTheAllocationWhenAStaleBuddyTakesOver) {
  AddressScenario scenario;
  constexpr SliceId kHome{3};
  const Node owner = scenario.GetOwner(kHome);
  const Node buddy = scenario.GetBuddy(kHome);
  const Ipv4Address address = scenario.AddAddress();
  scenario.RunFor(100ms);
  scenario.FreezeTenants(buddy);
  ASSERT_TRUE(scenario.administrator().AllocateAddress(kFirstTenant).ok());
  scenario.RunFor(100ms);
  EXPECT_FALSE(scenario.address_checker().AreChangesCommitted());  // The buddy owns a slice too.
  scenario.cluster().CrashNode(owner);
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  ASSERT_EQ(scenario.GetOwner(kHome), buddy);
  const Flow& flow = scenario.ConnectFlow(scenario.PlaceOnSlice({scenario.GetVm()}, kHome));
  EXPECT_EQ(ListAddresses({&flow}), std::set{address});
}

TEST(AddressTest, GroupAndHomeSettleADisagreementWithoutTheStore) {
  for (const bool is_group_stale : {false, true}) {
    AddressScenario scenario;
    constexpr SliceId kHome{3};
    const FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, kHome);
    const Ipv4Address address = is_group_stale ? scenario.AddAddress() : scenario.AddAndAllocate();
    scenario.RunFor(100ms);
    scenario.FreezeTenants(scenario.GetOwner(is_group_stale ? scenario.GetGroup(address) : kHome));
    ASSERT_TRUE(is_group_stale ? scenario.administrator().AllocateAddress(kFirstTenant).ok()
                               : scenario.administrator().ReleaseAddress(address).ok());
    scenario.RunFor(100ms);
    const Flow& flow = scenario.ConnectFlow(spec);
    ASSERT_TRUE(flow.is_established);
    EXPECT_EQ(flow.public_endpoint->address == address, is_group_stale);
  }
}

TEST(AddressTest, StaleGroupThatIsNotTheHomeGroupLearnsItsTenantFromTheReferrer) {
  AddressScenario scenario;
  const Ipv4Address first = scenario.AddAndAllocate();
  scenario.ConnectFlows(kFirstTenant, 1);  // It keeps the first group in the tenant's record.
  const Ipv4Address second = scenario.AddAddress();
  scenario.RunFor(100ms);
  scenario.FreezeTenants(scenario.GetOwner(scenario.GetGroup(second)));
  ASSERT_TRUE(scenario.administrator().AllocateAddress(kFirstTenant).ok());
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(first).ok());
  scenario.RunFor(100ms);
  const Flow& flow = scenario.ConnectFlow(scenario.PlaceOnSlice({scenario.GetVm()}, SliceId{3}));
  EXPECT_EQ(ListAddresses({&flow}), std::set{second});
}

TEST(AddressTest, OldReferralToASharedSliceOpensNoSessionAfterAnAllocation) {
  AddressScenario scenario;
  FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, SliceId{3});
  const Flow* referred = nullptr;
  while (referred == nullptr || scenario.GetSlice(*referred).id == SliceId{3}) {
    referred = &scenario.ConnectFlow(spec);
  }
  const Ipv4Address address = scenario.AddAndAllocate();
  scenario.traffic().CloseFlow(*referred, Side::kVm);
  scenario.RunFor(10ms);
  spec.inside_port = referred->key.inside.port;
  EXPECT_EQ(ListAddresses({&scenario.ConnectFlow(spec)}), std::set{address});
}

TEST(AddressTest, SharedSessionThatRemainsForALeaseGivesItsSuccessorNoSharedAddress) {
  Options options = GetOptions();
  SetPortCount(options, 1);
  AddressScenario scenario(options);
  constexpr SliceId kHome{3};
  FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, kHome);
  const Flow& flow = scenario.ConnectFlow(spec);
  const Ipv4Address address = scenario.AddAndAllocate();
  scenario.cluster().PauseNode(scenario.GetOwner(kHome));
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  scenario.CloseFlows({&flow});
  scenario.RunFor(10ms);
  spec.inside_port = flow.key.inside.port;
  const Flow& successor = scenario.ConnectFlow(spec);
  EXPECT_EQ(ListAddresses({&successor}), std::set{address});
  EXPECT_EQ(scenario.CountRefusals("dedicated_ports_exhausted"), 0);
  EXPECT_TRUE(scenario.AuditFlow(successor));

  // The quarantine of the home's only port starts at the end of the old owner's lease.
  const FlowSpec other = scenario.PlaceOnSlice({scenario.GetVm(2)}, kHome);
  scenario.RunFor(options.shard.slice.nat.port_quarantine_same_remote + 200ms);
  EXPECT_NE(scenario.ConnectFlow(other).public_endpoint, flow.public_endpoint);
  scenario.RunFor(options.shard.replication.lease);
  EXPECT_EQ(scenario.ConnectFlow(other).public_endpoint, flow.public_endpoint);
}

TEST(AddressTest, SuccessorWhoseRedirectIsLostAvoidsTheDeposedOwnerOfItsHome) {
  Options options = GetOptions();
  options.shard.replication.lease = 4s;
  nat::Settings& nat = options.shard.slice.nat;
  nat.port_quarantine = nat.port_quarantine_same_remote = 6s;
  AddressScenario scenario(options);
  constexpr SliceId kHome{2};
  FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, kHome);
  const Flow& flow = scenario.ConnectFlow(spec);
  const Ipv4Address address = scenario.AddAndAllocate();
  const Node deposed = scenario.GetOwner(kHome);
  scenario.cluster().PauseNode(deposed);
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  scenario.CloseFlows({&flow});
  scenario.RunFor(10ms);

  scenario.network().DropMessages(scenario.SelectFrames(FrameType::kRedirect));
  spec.inside_port = flow.key.inside.port;
  const Flow& successor = scenario.ConnectFlow(spec);
  ASSERT_EQ(ListAddresses({&successor}), std::set{address});
  // Only the XDP program of the deposed owner is left to translate for the home.
  const std::vector<Node> replicas = {scenario.GetOwner(kHome), scenario.GetBuddy(kHome)};
  ASSERT_EQ(std::ranges::count(replicas, scenario.GetOwner(scenario.GetGroup(address))), 0);
  scenario.CutLinks(replicas, {kAllRouters});
  scenario.IsolateFromStore({kAllShards});
  scenario.RunFor(300ms);
  EXPECT_TRUE(scenario.ProbeFlow(successor, Side::kVm));
}

TEST(AddressTest, DeposedOwnerOfAGroupSendsNoSuccessorToTheDeposedOwnerOfItsHome) {
  Options options = GetOptions();
  options.shard.replication.lease = 4s;
  AddressScenario scenario(options);
  std::vector<const Flow*> flows;
  for (int index = 0; index < options.shard_count; ++index) {
    const auto home = static_cast<SliceId>(index);
    flows.push_back(&scenario.ConnectFlow(scenario.PlaceOnSlice({scenario.GetVm()}, home)));
  }
  const Ipv4Address address = scenario.AddAndAllocate();
  const SliceId group = scenario.GetGroup(address);
  const Node deposed = scenario.GetOwner(group);
  const Flow& flow = *flows.at(ToNumber(scenario.GetSlice(group).owner.shard));
  const Network::RuleId router_cut = scenario.CutLinks({deposed}, {kAllRouters});
  scenario.CutLinks({deposed}, {kAllShards, kStore});
  scenario.RunFor(1s);
  ASSERT_NE(scenario.GetOwner(group), deposed);
  scenario.CloseFlows({&flow});
  scenario.RunFor(10ms);
  const Flow& successor = scenario.ConnectFlow(
      {.vm = scenario.GetVm(), .remote = flow.key.remote, .inside_port = flow.key.inside.port});
  ASSERT_EQ(ListAddresses({&successor}), std::set{address});

  scenario.network().RemoveRule(router_cut);
  scenario.IsolateFromStore({kAllShards});
  const Network::RuleId cut =
      scenario.network().DropMessages({.from = {kAllRouters},
                                       .to = {kAllShards},
                                       .both_ways = true,
                                       .filter = [&](const Message& message) {
                                         return message.from != deposed && message.to != deposed;
                                       }});
  scenario.RunFor(500ms);
  EXPECT_FALSE(scenario.ProbeFlow(successor, Side::kVm, 100ms));
  scenario.network().RemoveRule(cut);
  scenario.RunFor(1s);
  EXPECT_TRUE(scenario.AuditFlow(successor));
}

TEST(AddressTest, SessionThatRemainsForALeaseGivesItsSuccessorNoReleasedAddress) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, SliceId{3});
  const Flow& flow = scenario.ConnectFlow(spec);
  scenario.cluster().PauseNode(scenario.GetOwner(scenario.GetGroup(address)));
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  scenario.CloseFlows({&flow});
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  scenario.WaitForCommits();
  spec.inside_port = flow.key.inside.port;
  const Flow& successor = scenario.ConnectFlow(spec);
  ASSERT_TRUE(successor.is_established);
  EXPECT_NE(successor.public_endpoint->address, address);
  EXPECT_FALSE(scenario.WaitForState(address, AddressState::kFree, 500ms));
  EXPECT_TRUE(scenario.WaitForState(address, AddressState::kFree, 5s));
  EXPECT_TRUE(scenario.AuditFlow(successor));
}

TEST(AddressTest, FlowsGoStraightToTheirGroupOnceTheTenantHasNoSharedSession) {
  AddressScenario scenario;
  const auto shared_flows = scenario.ConnectFlows(kFirstTenant, 1);
  const Ipv4Address address = scenario.AddAndAllocate();
  EXPECT_FALSE(scenario.WaitUntilHomed());
  scenario.AuditFlows(shared_flows);
  scenario.CloseFlows(shared_flows);
  ASSERT_TRUE(scenario.WaitUntilHomed());
  scenario.ConnectFlows(kFirstTenant, 2);  // Each host learns the group from its first flow.

  const auto lookups = scenario.network().DropMessages(scenario.SelectFrames(FrameType::kLookup));
  const auto flows = scenario.ConnectFlows();
  EXPECT_EQ(ListAddresses(flows), std::set{address});
  scenario.CloseFlows(flows);
  scenario.RunFor(1s);
  // The next owner needs no other slice's answer either.
  scenario.cluster().CrashNode(scenario.GetOwner(scenario.GetGroup(address)));
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows()), std::set{address});
  EXPECT_EQ(scenario.network().GetMatchCount(lookups), 0);
  EXPECT_EQ(scenario.cluster().GetCounter(kAllShards, "shard.dedicated_flow_referred"), 0);
  EXPECT_EQ(scenario.cluster().GetCounter(kAllShards, "shard.tenant_homed"), 1);
}

TEST(AddressTest, FlowWithoutAReferralIsFoundAfterAMoveAReleaseAndAnAddedShard) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  ASSERT_TRUE(scenario.WaitUntilHomed());
  AddressScenario::Flows flows;
  for (uint32_t index = 0; index < kServerCount; ++index) {
    flows.push_back(
        &scenario.ConnectFlow({scenario.GetVm(),
                               index % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp,
                               {GetServerAddress(index), 443}}));
  }
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  scenario.WaitForCommits();
  scenario.administrator().AddShards();
  scenario.cluster().MoveVm(scenario.GetVm(), Node::Host(1));
  scenario.RunFor(300ms);
  scenario.AuditFlows(flows);
  EXPECT_EQ(ListAddresses(flows), std::set{address});
  EXPECT_FALSE(ListAddresses(scenario.ConnectFlows()).contains(address));
  EXPECT_EQ(scenario.GetHomeGroup(), scenario.GetGroup(address));

  // Afterwards, the tenant no longer depends on the group.
  for (const Flow* flow : flows) {
    if (flow->key.protocol == packet::Protocol::kTcp) scenario.CloseFlows({flow});
  }
  EXPECT_TRUE(scenario.RunUntil([&] { return !scenario.GetHomeGroup(); }, 10s, 10ms));
}

TEST(AddressTest, GroupAdmitsOnlyByReferralWhileASliceLacksTheAllocation) {
  AddressScenario scenario;
  scenario.AddAddress();
  scenario.RunFor(100ms);
  scenario.FreezeTenants(scenario.GetOwner(SliceId{3}));
  ASSERT_TRUE(scenario.administrator().AllocateAddress(kFirstTenant).ok());
  EXPECT_FALSE(scenario.WaitUntilHomed());
  scenario.network().RemoveAllRules();
  EXPECT_TRUE(scenario.WaitUntilHomed());
}

TEST(AddressTest, TenantThatChangesItsGroupGetsTheNewOneAsItsHome) {
  AddressScenario scenario;
  const Ipv4Address first = scenario.AddAndAllocate();
  ASSERT_TRUE(scenario.WaitUntilHomed());
  const auto old_flows = scenario.ConnectFlows();
  const Ipv4Address second = scenario.AddAndAllocate();
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(first).ok());
  scenario.WaitForCommits();
  const auto new_flows = scenario.ConnectFlows();
  EXPECT_EQ(ListAddresses(new_flows), std::set{second});
  scenario.AuditFlows(old_flows);
  scenario.CloseFlows(old_flows);
  ASSERT_TRUE(scenario.WaitUntilHomed(2));
  EXPECT_EQ(scenario.GetHomeGroup(), scenario.GetGroup(second));
  scenario.AuditFlows(new_flows);
}

TEST(AddressTest, HomeGroupWithoutAPortRefusesUnderItsOwnReason) {
  AddressScenario scenario;
  scenario.AddAndAllocate();
  ASSERT_TRUE(scenario.WaitUntilHomed());
  scenario.ConnectFlows(kFirstTenant, kPortsPerAddress);
  EXPECT_EQ(scenario.ConnectFlow({scenario.GetVm()}).refusal_count, 1);
  EXPECT_EQ(scenario.CountRefusals("dedicated_ports_exhausted"), 1);
}

TEST(AddressTest, LostGroupRefusesItsTenantsAndKeepsItsAddressesUntilItIsReopened) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  const SliceId group = scenario.GetGroup(address);
  scenario.ConnectFlows();
  scenario.LoseSlice(group);
  EXPECT_EQ(scenario.ConnectFlow({scenario.GetVm()}).refusal_count, 1);
  EXPECT_EQ(scenario.CountRefusals("dedicated_ports_exhausted"), 1);

  const Ipv4Address second = scenario.AddAndAllocate();
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows()), std::set{second});
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  EXPECT_FALSE(scenario.WaitForState(address, AddressState::kFree, 8s));
  ASSERT_TRUE(scenario.administrator().ReopenSlice(group).ok());
  EXPECT_TRUE(scenario.WaitForState(address, AddressState::kFree, 3s));
}

TEST(AddressTest, LostHomeRecoversItsReferralsAndTheAllocation) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  constexpr SliceId kHome{3};
  const FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, kHome);
  const Flow& flow = scenario.ConnectFlow(spec);
  scenario.LoseSlice(kHome);
  EXPECT_TRUE(scenario.AuditFlow(flow));
  EXPECT_EQ(ListAddresses({&scenario.ConnectFlow(spec)}), std::set{address});
}

TEST(AddressTest, AllocationOutlivesTheLossOfTheStore) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  const auto flows = scenario.ConnectFlows();
  scenario.store().RestoreBackup({});
  EXPECT_EQ(ListAddresses(scenario.ConnectFlows()), std::set{address});
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.GetState(address), AddressState::kActive);
  EXPECT_FALSE(scenario.administrator().AllocateAddress(kSecondTenant).ok());
  scenario.AuditFlows(flows);
}

TEST(AddressTest, AddressIsNotFreedWhileADeposedOwnerMayTranslateIt) {
  Options options = GetOptions();
  options.shard.replication.lease = 4s;
  nat::Settings& nat = options.shard.slice.nat;
  nat.port_quarantine = nat.port_quarantine_same_remote = 6s;
  AddressScenario scenario(options);
  const Ipv4Address address = scenario.AddAndAllocate();
  const SliceId group = scenario.GetGroup(address);
  const Node owner = scenario.GetOwner(group);
  const auto flows = scenario.ConnectFlows();
  scenario.cluster().PauseNode(owner);
  ASSERT_TRUE(scenario.WaitUntilHealthy());
  scenario.CloseFlows(flows);
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  ASSERT_TRUE(scenario.WaitForState(address, AddressState::kFree, 2 * kSessionLifetime));
  EXPECT_FALSE(scenario.cluster().GetReplicaStatus(owner, group)->may_translate);
}

TEST(AddressTest, OwnerWhoseLogDoesNotCommitFreesNoAddress) {
  AddressScenario scenario;
  const Ipv4Address address = scenario.AddAndAllocate();
  const Node owner = scenario.GetOwner(scenario.GetGroup(address));
  const auto rule = scenario.network().HoldMessages(
      {.from = {owner}, .to = {kAllShards}, .channel = Channel::kDatagram});
  ASSERT_TRUE(scenario.administrator().ReleaseAddress(address).ok());
  EXPECT_FALSE(scenario.WaitForState(address, AddressState::kFree, 40ms));
  scenario.network().RemoveRule(rule);
  EXPECT_TRUE(scenario.WaitForState(address, AddressState::kFree, 3s));
}

TEST(AddressTest, AddedSharedAddressesTakeFlowsAndOutliveTheirShard) {
  AddressScenario scenario;
  const auto old_flows = scenario.ConnectFlows();
  const Ipv4Address address = scenario.AddAddress(SliceKind::kSharedGroup);
  const SliceId group = scenario.GetGroup(address);
  const Flow& flow = scenario.ConnectFlow(scenario.PlaceOnSlice({scenario.GetVm()}, group));
  EXPECT_EQ(ListAddresses({&flow}), std::set{address});
  scenario.AuditFlows(old_flows);

  scenario.CloseFlows(old_flows);
  const Node native = scenario.GetOwner(group);
  ASSERT_TRUE(scenario.administrator().DrainShard(native).ok());
  EXPECT_TRUE(scenario.RunUntil(
      [&] { return IsDrained(*scenario.store().state(), native.ToShardId()); }, 10s, 10ms));
  EXPECT_TRUE(scenario.AuditFlow(flow));
}

TEST(AddressTest, DrainedAddressKeepsItsSessionsAndGetsNoNewFlowAcrossACrash) {
  for (const int address_count : {1, 2}) {
    Options options = GetOptions();
    options.addresses_per_slice = address_count;
    AddressScenario scenario(options);
    const FlowSpec spec = scenario.PlaceOnSlice({scenario.GetVm()}, SliceId{3});
    const Flow& flow = scenario.ConnectFlow(spec);
    const Ipv4Address address = flow.public_endpoint->address;
    scenario.HoldWatch(scenario.GetBuddy(SliceId{3}));
    ASSERT_TRUE(scenario.administrator().DrainAddress(address, true).ok());
    scenario.WaitForCommits();
    const Node owner = scenario.GetOwner(SliceId{3});
    scenario.cluster().CrashNode(owner);
    ASSERT_TRUE(scenario.WaitUntilHealthy());
    const Flow& later = scenario.ConnectFlow(spec);
    ASSERT_TRUE(later.is_established);
    EXPECT_NE(later.public_endpoint->address, address);

    scenario.network().RemoveAllRules();
    EXPECT_FALSE(scenario.WaitForState(address, AddressState::kDrained, 3s));
    EXPECT_TRUE(scenario.AuditFlow(flow));
    scenario.CloseFlows({&flow});
    EXPECT_TRUE(scenario.WaitForState(address, AddressState::kDrained, 2 * kSessionLifetime));
    ASSERT_TRUE(scenario.administrator().DrainAddress(address, false).ok());
    scenario.WaitForCommits();
    EXPECT_EQ(ListAddresses({&scenario.ConnectFlow(spec)}), std::set{address});
  }
}

}  // namespace
}  // namespace shardnat::sim
