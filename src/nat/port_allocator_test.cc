#include "nat/port_allocator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

constexpr VmId kVm{1};
constexpr Endpoint kSecondServer{packet::kExampleServer.address, 80};
constexpr Endpoint kThirdServer{packet::kExampleServer.address, 22};

// An allocator with a clock.
class TimedAllocator {
 public:
  explicit TimedAllocator(const Settings& settings, uint8_t prefix_length = 32,
                          PortSpace::Options options = {})
      : allocator(arena, storage, settings,
                  PortSpace({kExamplePublicAddress, prefix_length}, settings, options), random) {}

  std::optional<PortIndex> AllocatePort(const packet::FlowKey& flow, VmId vm = kVm) {
    const PortAllocator::Choice choice = allocator.ChoosePort(flow, vm, random);
    last_refusal = choice.refusal;
    if (choice.refusal != PortRefusal::kNone) return std::nullopt;
    allocator.BindPort(choice.port, flow.tenant);
    return choice.port;
  }
  bool AllocateAndRelease(const packet::FlowKey& flow) {
    const auto port = AllocatePort(flow);
    if (port) allocator.ReleasePort(now, *port, flow, kVm);
    return port.has_value();
  }
  void AdvanceTime(Duration duration) {
    now += ToTickCount(duration);
    while (allocator.GetNextDeadline() <= now) allocator.EndDueQuarantines(now);
  }

  Random random{1};
  Arena arena;
  BlockPool blocks{{arena.AllocateArray<Block>(1 << 16)}};
  TableStorage storage{blocks, /*table=*/1};
  PortAllocator allocator;
  Tick now = 1;
  PortRefusal last_refusal = PortRefusal::kNone;
};

// Returns the addresses of new flows of `tenant`, until one is refused.
std::multiset<Ipv4Address> ExhaustPorts(TimedAllocator& ports, uint32_t tenant) {
  std::multiset<Ipv4Address> addresses;
  while (const auto port = ports.AllocatePort(MakeExampleFlow(addresses.size() + 1, tenant))) {
    addresses.insert(ports.allocator.GetPortSpace().ToEndpoint(*port).address);
  }
  return addresses;
}

TEST(PortAllocatorTest, AddedPrefixesServeFlowsAndKeepEveryIndex) {
  TimedAllocator ports({.last_port = 1025, .fair_share_alpha = 1000}, 32, {.can_grow = true});
  const PortSpace& space = ports.allocator.GetPortSpace();
  ports.allocator.AddPrefix(ports.arena, {Ipv4Address::FromOctets(198, 19, 0, 8), 31});
  ports.allocator.AddPrefix(ports.arena, {Ipv4Address::FromOctets(198, 19, 0, 0), 30});
  ASSERT_EQ(space.GetPortCount(), 14);
  for (PortIndex port = 0; port < 14; ++port)
    EXPECT_EQ(space.ToIndex(space.ToEndpoint(port)), port);
  EXPECT_EQ(space.ToIndex({Ipv4Address::FromOctets(198, 19, 0, 8), 1024}), 2);
  for (const uint8_t octet : {4, 7, 10}) {
    EXPECT_FALSE(space.Contains({Ipv4Address::FromOctets(198, 19, 0, octet), 1024}));
  }
  EXPECT_EQ(ExhaustPorts(ports, 1).size(), 14);
}

TEST(PortAllocatorTest, PreferredAddressDoesNotDependOnTheOrderOfAddedPrefixes) {
  constexpr Ipv4Address kBase = Ipv4Address::FromOctets(198, 19, 0, 0);
  const auto list_addresses = [&](const std::vector<Ipv4Prefix>& prefixes, bool disables_one) {
    TimedAllocator ports({.last_port = 2047}, 32, {.can_grow = true});
    for (const Ipv4Prefix prefix : prefixes) ports.allocator.AddPrefix(ports.arena, prefix);
    ports.allocator.SetEnabled(kBase, !disables_one);
    std::vector<Ipv4Address> addresses;
    for (packet::FlowKey flow = MakeExampleFlow(1); addresses.size() < 100;) {
      ++flow.remote.address.value;
      const PortIndex port = ports.AllocatePort(flow).value();
      addresses.push_back(ports.allocator.GetPortSpace().ToEndpoint(port).address);
    }
    return addresses;
  };
  // A learner adds a single address if its session precedes the snapshot's chunk with its prefix.
  const std::vector<Ipv4Prefix> learned = {
      {{kBase.value + 3}, 32}, {kBase, 31}, {{kBase.value + 2}, 32}};
  for (const bool disables_one : {false, true}) {
    const std::vector<Ipv4Address> expected = list_addresses({{kBase, 30}}, disables_one);
    EXPECT_EQ(std::set(expected.begin(), expected.end()).size(), disables_one ? 4 : 5);
    EXPECT_EQ(list_addresses(learned, disables_one), expected);
  }
}

TEST(PortAllocatorTest, ReusedTupleGetsAnotherPortWhileItsFormerOneIsWithheld) {
  constexpr Time kNow{100s};
  const packet::FlowKey flow = MakeExampleFlow(1);
  TestReplica owner{Settings()};
  owner.StartOwning(kNow, Inheritance::kComplete);
  Session& first = *owner.logger().Create(kNow, flow, kVm).session;
  const Endpoint former_endpoint = first.GetPublicEndpoint();
  owner.CommitLog(kNow);
  owner.logger().Delete(kNow, first);
  owner.CommitLog(kNow);
  const SessionLogger::CreateResult result =
      owner.logger().Create(kNow, flow, kVm, {}, kNoReferrer,
                            [&](Endpoint endpoint) { return endpoint == former_endpoint; });
  ASSERT_EQ(result.refusal, PortRefusal::kNone);
  EXPECT_NE(result.session->GetPublicEndpoint(), former_endpoint);
}

TEST(PortAllocatorTest, DisabledAddressGetsNoFlowNotEvenOneThatReleasedItsPort) {
  TimedAllocator ports({.last_port = 1027, .fair_share_alpha = 1000}, 31);
  const PortIndex port = ports.AllocatePort(MakeExampleFlow(1)).value();
  const Ipv4Address address = ports.allocator.GetPortSpace().ToEndpoint(port).address;
  ports.allocator.SetEnabled(address, false);
  EXPECT_EQ(ports.allocator.CountBoundPorts(address), 1);
  EXPECT_EQ(ports.allocator.GetUsage().total_count, 5);
  EXPECT_EQ(ports.allocator.GetUsage().free_count, 4);
  ports.allocator.ReleasePort(ports.now, port, MakeExampleFlow(1), kVm);
  EXPECT_THAT(ExhaustPorts(ports, 1),
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Ne(address))));
  ports.allocator.SetEnabled(address, true);
  EXPECT_EQ(ports.allocator.GetUsage().free_count, 3);
}

TEST(PortAllocatorTest, TenantGetsEveryPortOfItsDedicatedAddressesAndNoOther) {
  TimedAllocator ports({.last_port = 1123, .fair_share_alpha = 1}, 30, {.is_dedicated = true});
  const std::array<Ipv4Address, 2> addresses = {
      ports.allocator.GetPortSpace().ToEndpoint(300).address,
      ports.allocator.GetPortSpace().ToEndpoint(100).address};
  for (const Ipv4Address address : addresses)
    ports.allocator.AddTenantAddress(TenantId{1}, address);
  EXPECT_THAT(ExhaustPorts(ports, 2), testing::IsEmpty());
  EXPECT_THAT(ExhaustPorts(ports, 1),
              testing::AllOf(testing::SizeIs(200), testing::Each(testing::AnyOfArray(addresses))));
  EXPECT_EQ(ports.last_refusal, PortRefusal::kExhausted);
  EXPECT_EQ(ports.allocator.GetMaxTenantUtilization(), 1);
}

TEST(PortAllocatorTest, PortsThatShareAChainHaveSeparateQuarantines) {
  Arena arena;
  BlockPool blocks({arena.AllocateArray<Block>(8)});
  const TableStorage storage(blocks, /*table=*/1);
  QuarantineQueue queue(arena, storage, /*chain_count=*/2);
  queue.PushNewest({.port = 1, .remote = kSecondServer}, 0);
  queue.PushNewest({.port = 3, .remote = kSecondServer}, 0);
  queue.PushOldest({.port = 5, .remote = kThirdServer});
  EXPECT_TRUE(queue.HasServed(1, kSecondServer) && queue.HasServed(5, kThirdServer));
  EXPECT_FALSE(queue.HasServed(5, kSecondServer) || queue.HasServed(7, kSecondServer));
  for (const PortIndex port : {5, 1, 3}) {
    EXPECT_TRUE(queue.IsLatest(queue.GetBegin()));
    EXPECT_EQ(queue.FindLatest(port)->release.port, port);
    queue.PopOldest();
    EXPECT_EQ(queue.FindLatest(port), nullptr);
  }
}

TEST(PortAllocatorTest, QuarantinesTowardsEveryRemoteServed) {
  TimedAllocator ports({.last_port = 1024});
  ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(1)));
  ports.AdvanceTime(15s);
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(2, 1, kSecondServer)));
  ports.AdvanceTime(100ms);
  ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(2, 1, kSecondServer)));
  ports.AdvanceTime(15100ms);
  ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(3, 1, kThirdServer)));
  ports.AdvanceTime(34800ms);
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(4)));
  ports.AdvanceTime(100ms);
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(4, 1, kSecondServer)));
  EXPECT_EQ(ports.last_refusal, PortRefusal::kExhausted);
  EXPECT_TRUE(ports.AllocatePort(MakeExampleFlow(4)));
}

TEST(PortAllocatorTest, FindsTheOnlyPortThatHasNotServedTheRemote) {
  constexpr int kPortCount = 1000;
  TimedAllocator ports({.last_port = 1024 + kPortCount - 1});
  for (int tenant = 1; tenant < kPortCount; ++tenant) {
    ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(1, tenant)));
  }
  ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(1, kPortCount, kSecondServer)));
  ports.AdvanceTime(16s);
  EXPECT_TRUE(ports.AllocatePort(MakeExampleFlow(1, kPortCount + 1)));
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(1, kPortCount + 2)));
}

// One server gets most flows, so the ports that it can use are rare, and change all the time.
TEST(PortAllocatorTest, RefusesExactlyIfNoPortIsEligible) {
  constexpr PortIndex kPortCount = 500;
  TimedAllocator ports({.last_port = 1024 + kPortCount - 1});
  const QuarantineQueue& queue = ports.allocator.GetQuarantineQueue();
  Random random(1);
  int refusal_count = 0;
  for (int tenant = 1; tenant <= 6000; ++tenant) {
    const packet::FlowKey flow = random.DrawBelow(8) == 0
                                     ? MakeExampleFlow(1, tenant, kSecondServer)
                                     : MakeExampleFlow(1, tenant);
    std::set<PortIndex> eligible_ports;
    for (PortIndex port = 0; port < kPortCount; ++port) {
      const QuarantineQueue::Entry* latest = queue.FindLatest(port);
      if (latest == nullptr || (GetDeadlineTick(latest->release.release_tick, 15s) <= ports.now &&
                                !queue.HasServed(port, flow.remote))) {
        eligible_ports.insert(port);
      }
    }
    const std::optional<PortIndex> port = ports.AllocatePort(flow);
    ASSERT_TRUE(port ? eligible_ports.contains(*port) : eligible_ports.empty()) << tenant;
    if (port) ports.allocator.ReleasePort(ports.now, *port, flow, kVm);
    refusal_count += !port;
    if (tenant % 2 == 0) ports.AdvanceTime(kTickDuration);
  }
  EXPECT_GT(refusal_count, 1000);
}

TEST(PortUsageTest, RestrictedPortsCountAsUsed) {
  EXPECT_EQ((PortUsage{.total_count = 8, .free_count = 4, .restricted_count = 2}.GetUtilization()),
            0.75);
}

TEST(PortAllocatorTest, OnlySameFlowOfSameVmTakesPortBack) {
  TimedAllocator ports({.last_port = 1024});
  for (int count = 0; count < 100; ++count)
    ASSERT_TRUE(ports.AllocateAndRelease(MakeExampleFlow(1)));
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(1), VmId{2}));
  EXPECT_FALSE(ports.AllocatePort(MakeExampleFlow(1, /*tenant=*/2)));
  ports.AdvanceTime(66s);
  EXPECT_TRUE(ports.allocator.ListTenants().empty());
}

void ExpectNoReuseWithin19Seconds(Duration same_remote_quarantine) {
  TimedAllocator ports(
      {.port_quarantine_same_remote = same_remote_quarantine, .first_port = 1, .last_port = 5000});
  std::map<PortIndex, Tick> release_ticks;
  for (uint16_t number = 0; number < 20'000; ++number) {
    const packet::FlowKey flow = MakeExampleFlow(number, number % 100, {.port = number});
    const PortIndex port = ports.AllocatePort(flow).value();
    if (release_ticks.contains(port)) {
      ASSERT_GT(ports.now - release_ticks[port], ToTickCount(19s));
    }
    ports.allocator.ReleasePort(ports.now, port, flow, kVm);
    release_ticks[port] = ports.now;
    if (number % 10 == 0) ports.AdvanceTime(kTickDuration);
  }
}

TEST(PortAllocatorTest, AvoidsPortsWhoseQuarantineHasJustEnded) {
  for (const Duration quarantine : {65s, 15s}) ExpectNoReuseWithin19Seconds(quarantine);
}

TEST(PortAllocatorTest, FindsOnlyFreePortOfFullSlice) {
  TimedAllocator ports({.fair_share_alpha = 1'000'000}, 30);
  const auto first_port = ports.AllocatePort(MakeExampleFlow(0));
  uint32_t flow_count = 1;
  while (ports.AllocatePort(MakeExampleFlow(flow_count))) ++flow_count;
  EXPECT_EQ(flow_count, 4 * 64'512);
  ports.allocator.ReleasePort(ports.now, *first_port, MakeExampleFlow(0), kVm);
  ports.AdvanceTime(16s);
  EXPECT_EQ(ports.AllocatePort(MakeExampleFlow(0, 2, kSecondServer)), first_port);
}

TEST(PortAllocatorTest, AddressPairGetsOneAddressAndUnorderedPorts) {
  TimedAllocator ports({}, 30);
  std::set<uint32_t> all_addresses;
  for (uint32_t vm = 0; vm < 32; ++vm) {
    std::vector<PortIndex> chosen;
    for (uint32_t number = 0; number < 21; ++number) {
      chosen.push_back(*ports.AllocatePort(MakeExampleFlow(
          vm << 16 | number, 1, {packet::kExampleServer.address, static_cast<uint16_t>(number)})));
      EXPECT_EQ(chosen.back() / 64'512, chosen.front() / 64'512);
    }
    EXPECT_FALSE(std::is_sorted(chosen.begin(), chosen.end()) ||
                 std::is_sorted(chosen.rbegin(), chosen.rend()));
    all_addresses.insert(chosen.front() / 64'512);
  }
  EXPECT_EQ(all_addresses.size(), 4);
}

TEST(PortAllocatorTest, OneTenantHoldsAtMostEightNinths) {
  TimedAllocator ports({.first_port = 1, .last_port = 900});
  uint32_t flow_count = 0;
  while (flow_count % 2 == 0 ? ports.AllocateAndRelease(MakeExampleFlow(flow_count))
                             : ports.AllocatePort(MakeExampleFlow(flow_count)).has_value()) {
    ++flow_count;
  }
  EXPECT_EQ(ports.last_refusal, PortRefusal::kFairShare);
  EXPECT_EQ(ports.allocator.GetTenantUsage(TenantId{1}), (TenantUsage{400, 400, 0}));
  EXPECT_TRUE(ports.AllocatePort(MakeExampleFlow(0, 2)));
}

TEST(PortAllocatorTest, ChurnToOneServerLeavesPortsForAnotherTenantOfThatServer) {
  TimedAllocator ports({}, 30);
  uint32_t number = 0;
  int refused_count = 0;
  std::set<uint32_t> small_tenant_addresses;
  for (uint32_t tick = 0; tick < ToTickCount(100s); ++tick) {
    for (int count = 0; count < 1000; ++count)
      refused_count += !ports.AllocateAndRelease(MakeExampleFlow(++number));
    for (int count = 0; count < 10; ++count) {
      const auto port = ports.AllocatePort(MakeExampleFlow(tick * 10 + count, 2));
      ASSERT_TRUE(port) << tick;
      small_tenant_addresses.insert(*port / 64'512);
      ports.allocator.ReleasePort(ports.now, *port, MakeExampleFlow(tick * 10 + count, 2), kVm);
    }
    ports.AdvanceTime(kTickDuration);
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_EQ(small_tenant_addresses.size(), 1);
}

// A large tenant churns beyond its share, and ordinary tenants connect to 200 other servers.
struct ChurnTraffic {
  uint8_t prefix_length = 32;
  uint32_t churn_server_count = 1;
  Duration churn_pause{};  // After each 10 s of churn.
  uint32_t ordinary_tenant_count = 1;
  Duration ordinary_start_time{};
};

class ChurnBesideOrdinaryTrafficTest : public testing::TestWithParam<ChurnTraffic> {};

TEST_P(ChurnBesideOrdinaryTrafficTest, RefusesOnlyTheLargeTenant) {
  const ChurnTraffic& traffic = GetParam();
  TimedAllocator ports({}, traffic.prefix_length);
  const uint32_t address_count = ports.allocator.GetPortSpace().GetAddressCount();
  std::deque<std::tuple<Tick, PortIndex, packet::FlowKey>> sessions;
  std::map<uint32_t, uint32_t> refusal_counts;  // By tenant.
  uint32_t flow_count = 0;
  const auto open_flows = [&](uint32_t count_per_address, uint32_t first_tenant,
                              uint32_t tenant_count, uint32_t first_server, uint32_t server_count) {
    for (uint32_t index = 0; index < count_per_address * address_count; ++index) {
      const uint32_t tenant = first_tenant + ports.random.DrawBelow(tenant_count);
      packet::FlowKey flow = MakeExampleFlow(++flow_count, tenant);
      flow.remote.address.value += first_server + ports.random.DrawBelow(server_count);
      const std::optional<PortIndex> port = ports.AllocatePort(flow);
      if (port) sessions.emplace_back(ports.now + ToTickCount(10s), *port, flow);
      if (!port) ++refusal_counts[tenant];
    }
  };
  for (Duration time{}; time < 200s; time += kTickDuration) {
    if (time % (10s + traffic.churn_pause) < 10s) {
      open_flows(600, 1, 1, 0, traffic.churn_server_count);
    }
    open_flows(2, 2, 1, 0, 1);
    if (time >= traffic.ordinary_start_time) {
      open_flows(27, 3, traffic.ordinary_tenant_count, 10, 200);
    }
    for (; std::get<0>(sessions.front()) <= ports.now; sessions.pop_front()) {
      ports.allocator.ReleasePort(ports.now, std::get<1>(sessions.front()),
                                  std::get<2>(sessions.front()), kVm);
    }
    ports.AdvanceTime(kTickDuration);
  }
  EXPECT_THAT(refusal_counts, testing::ElementsAre(testing::Key(1)));
}

INSTANTIATE_TEST_SUITE_P(
    PortAllocatorTest, ChurnBesideOrdinaryTrafficTest,
    testing::Values(ChurnTraffic{}, ChurnTraffic{.prefix_length = 31},
                    ChurnTraffic{.churn_server_count = 2}, ChurnTraffic{.churn_pause = 16s},
                    ChurnTraffic{.ordinary_tenant_count = 100},
                    ChurnTraffic{.ordinary_tenant_count = 100, .ordinary_start_time = 40s}));

TEST(PortAllocatorTest, SustainsThreeThousandDistinctFlowsPerSecondToOneServer) {
  TimedAllocator ports({}, 30);
  constexpr uint32_t kFlowsPerTick = 300;
  constexpr uint32_t kLingeringCount = kFlowsPerTick * ToTickCount(10200ms);
  std::vector<PortIndex> chosen;
  for (uint32_t number = 0; number < kFlowsPerTick * ToTickCount(160s); ++number) {
    const auto port = ports.AllocatePort(MakeExampleFlow(number));
    ASSERT_TRUE(port) << number;
    chosen.push_back(*port);
    if (number >= kLingeringCount) {
      const uint32_t closed = number - kLingeringCount;
      ports.allocator.ReleasePort(ports.now, chosen[closed], MakeExampleFlow(closed), kVm);
    }
    if (number % kFlowsPerTick == 0) ports.AdvanceTime(kTickDuration);
  }
}

}  // namespace
}  // namespace shardnat::nat
