// Runs the XDP program on single frames, beside the same header compiled natively.

#include "fabric/kernel/kernel_forwarder.h"

#include <bpf/bpf.h>
#include <gtest/gtest.h>
#include <linux/if_ether.h>

#include <set>
#include <thread>

#include "base/check.h"
#include "bpf/ingress_table.h"
#include "bpf/next_hop.h"
#include "fabric/copy_reader.h"
#include "fabric/incoming_paths.h"
#include "fabric/native_recorder.h"
#include "os/clock.h"
#include "os/scheduling.h"
#include "os/testing/network_namespace_fixture.h"
#include "packet/fragmenter.h"
#include "packet/testing/packet_builder.h"
#include "tunnel/datagram.h"
#include "tunnel/host_probe_key.h"
#include "tunnel/keys.h"

namespace shardnat::fabric {
namespace {

using packet::PacketBuffer;
using packet::Protocol;
using tunnel::Buffer;
using tunnel::HopHeader;
using tunnel::Type;

constexpr Endpoint kRouterEndpoint{Ipv4Address::FromOctets(10, 64, 200, 1), 7001};
constexpr Endpoint kHostEndpoint{Ipv4Address::FromOctets(10, 64, 1, 1), 50'000};
constexpr Ipv4Address kFirstShardAddress = Ipv4Address::FromOctets(10, 64, 100, 0);
constexpr Ipv4Address kFirstPublicAddress = Ipv4Address::FromOctets(198, 18, 0, 0);
constexpr uint32_t kLoopbackIndex = 1;  // Test frames appear to come from it.
constexpr bpf::NextHop kNextHop{{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, kLoopbackIndex};
constexpr RouterId kPeer{9};
constexpr uint16_t kSliceCount = 300;
constexpr NextHopIndex kShardCount = 5;
constexpr size_t kDatagramOffset = ETH_HLEN + 28;

Buffer BuildFrame(Bytes packet) {
  Buffer frame = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 9, 0x08, 0x00};
  frame.insert(frame.end(), packet.begin(), packet.end());
  frame.resize(std::max<size_t>(frame.size(), ETH_ZLEN));
  return frame;
}

Buffer BuildDatagram(const HopHeader& hop, Bytes body) {
  Buffer datagram(sizeof(hop));
  StoreUnaligned(datagram.data(), hop);
  datagram.insert(datagram.end(), body.begin(), body.end());
  return datagram;
}

Buffer BuildTunnelFrame(Bytes datagram, Endpoint destination = kRouterEndpoint) {
  return BuildFrame(packet::BuildPacket({.protocol = Protocol::kUdp,
                                         .source = kHostEndpoint,
                                         .destination = destination,
                                         .payload = std::string(AsStringView(datagram))}));
}

// Slice i has up to 4 of the 8 addresses from kFirstPublicAddress + 8i.
Ipv4Prefix GetPrefix(uint16_t slice) {
  return {{kFirstPublicAddress.value + 8 * slice}, static_cast<uint8_t>(30 + slice % 3)};
}

void FillTables(const TableSet& tables) {
  std::vector<SlicePrefix> prefixes;
  for (uint16_t slice = 0; slice < kSliceCount; ++slice) {
    const NextHopIndex shard = slice % kShardCount;
    tables.SetRoute(SliceId{slice}, slice % 7 == 6 ? Route()
                                                   : Route{{kFirstShardAddress.value + shard},
                                                           7000,
                                                           shard,
                                                           static_cast<PathHealth>(slice % 3)});
    prefixes.push_back({GetPrefix(slice), SliceId{slice}});
  }
  tables.SetPrefixes(prefixes);
  tables.SetFallbackSlices(std::vector{SliceId{1}, SliceId{2}, SliceId{3}});
  tables.router->routers.SetRouters(std::vector<wire::RouterAddress>{{kPeer, kHostEndpoint}});
  tables.router->has_all_routes = 1;
  tables.router->forwarding_end_ns = UINT64_MAX;
}

class KernelForwarderTest : public os::NetworkNamespaceFixture {
 protected:
  struct Result {
    uint32_t action = 0;
    Buffer frame;
  };

  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (!IsSkipped()) LoadProgram({kRouterEndpoint});
  }

  void LoadProgram(const Listener& listener) {
    absl::StatusOr<KernelForwarder> forwarder = KernelForwarder::Load(settings_, listener);
    ASSERT_TRUE(forwarder.ok()) << forwarder.status();
    kernel_.emplace(*std::move(forwarder));
    FillTables(kernel_->tables());
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      const Ipv4Address address{kFirstShardAddress.value + shard};
      ASSERT_EQ(
          bpf_map_update_elem(kernel_->GetNextHopMapDescriptor(), &address, &kNextHop, BPF_ANY), 0);
    }
  }

  Result RunProgram(Bytes frame) const {
    Buffer output(frame.size() + tunnel::kMaxOverhead);
    bpf_test_run_opts options{};
    options.sz = sizeof(options);
    options.data_in = frame.data();
    options.data_size_in = frame.size();
    options.data_out = output.data();
    options.data_size_out = output.size();
    SHARDNAT_CHECK(bpf_prog_test_run_opts(kernel_->object().GetProgramDescriptor(), &options) == 0);
    output.resize(options.data_size_out);
    return {options.retval, std::move(output)};
  }

  std::vector<std::pair<bpf::RecordType, Buffer>> ReadQueue() const {
    std::vector<std::pair<bpf::RecordType, Buffer>> records;
    kernel_->GetQueue().ReadRecords(100, [&](const bpf::RecordHeader& header, Bytes body) {
      records.emplace_back(header.type, Buffer(body.begin(), body.end()));
    });
    return records;
  }

  static std::vector<Copy> ReadCopies(const TableSet& tables) {
    CopySelection selection = SelectCopies(tables, Time(), [](const CopyHeader&) { return true; });
    EXPECT_FALSE(selection.is_incomplete);
    return std::move(selection.copies);
  }

  Settings settings_{.id = RouterId{7}, .copy_ring_bytes = 4 << 20};
  std::optional<KernelForwarder> kernel_;
};

class EquivalenceTest : public KernelForwarderTest, public testing::WithParamInterface<int> {
 protected:
  bool DrawChance(uint64_t denominator) { return random_.DrawBelow(denominator) == 0; }

  std::string DrawPayload() {
    std::string payload(random_.DrawBelow(DrawChance(2) ? 8 : 1440), 0);
    for (char& byte : payload) byte = static_cast<char>(random_());
    return payload;
  }

  Buffer DrawDatagram() {
    const HopHeader hop{
        .type = DrawChance(2) ? Type::kOutbound : static_cast<Type>(random_.DrawBelow(10)),
        .flags = static_cast<uint8_t>(DrawChance(4) ? random_() : 0),
        .version = DrawChance(30) ? uint8_t{3} : tunnel::kVersion,
        .slice = DrawChance(20) ? tunnel::kAnySlice
                                : static_cast<SliceId>(random_.DrawBelow(kSliceCount + 30)),
        .path = DrawChance(2) ? tunnel::GetRouterPath(kPeer)
                              : static_cast<tunnel::PathIndex>(random_()),
        .round = static_cast<tunnel::Round>(random_()),
        .age_us = static_cast<uint32_t>(random_.DrawBelow(1'000'000))};
    Buffer datagram = BuildDatagram(hop, AsBytes(DrawPayload()));
    if (DrawChance(20)) datagram.resize(random_.DrawBelow(sizeof(hop)));
    return datagram;
  }

  // Also returns the slice of its destination, found without the forwarder.
  std::pair<PacketBuffer, SliceId> DrawPlainPacket() {
    const uint32_t offset = random_.DrawBelow(8 * (kSliceCount + 2));
    const Ipv4Address address{kFirstPublicAddress.value + offset - 8};
    constexpr std::array kProtocols = {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp};
    PacketBuffer packet = packet::BuildPacket(
        {.protocol = kProtocols[random_.DrawBelow(3)],
         .source = {{static_cast<uint32_t>(random_())}, static_cast<uint16_t>(random_())},
         .destination = {address, static_cast<uint16_t>(random_())},
         .payload = DrawPayload()});
    if (DrawChance(10)) packet[random_.DrawBelow(16)] = random_();
    const uint16_t slice = offset / 8 - 1;
    const bool is_routed = slice < kSliceCount && GetPrefix(slice).Contains(address);
    return {packet, is_routed ? SliceId{slice} : tunnel::kAnySlice};
  }

  void ExpectForwarded(const Result& result, const Verdict& verdict, Bytes body) {
    ASSERT_EQ(result.action, XDP_TX);
    PacketBuffer expected = packet::BuildPacket(
        {.protocol = Protocol::kUdp,
         .source = {kRouterEndpoint.address, verdict.source_port},
         .destination = {verdict.route.address, verdict.route.port},
         .payload = std::string(AsStringView(BuildDatagram(verdict.hop, body)))});
    Store16(&expected[26], 0);  // No UDP checksum.
    ASSERT_GE(result.frame.size(), ETH_HLEN + expected.size());
    EXPECT_EQ(Buffer(&result.frame[ETH_HLEN], &result.frame[ETH_HLEN] + expected.size()), expected);
    EXPECT_TRUE(std::equal(kNextHop.destination_mac.begin(), kNextHop.destination_mac.end(),
                           result.frame.begin()));
  }

  void CompareOneFrame(const TableSet& tables, uint32_t cpu_index, Time now) {
    Verdict verdict;
    RouteFinder finder(*tables.router, verdict);
    const bool is_datagram = DrawChance(2);
    const size_t offset = is_datagram ? kDatagramOffset : ETH_HLEN;
    Buffer frame;
    if (is_datagram) {
      const Buffer datagram = DrawDatagram();
      frame = BuildTunnelFrame(datagram);
      finder.RouteDatagram(kHostEndpoint, datagram.data(), datagram.size(),
                           datagram.data() + datagram.size());
      if (verdict.is_probe) {
        Buffer copy = frame;
        verdict.outcome = AnswerProbe(*tables.router, 0, &copy[offset], copy.data() + copy.size());
      }
    } else {
      const auto [packet, slice] = DrawPlainPacket();
      frame = BuildFrame(packet);
      finder.RoutePlainPacket(&frame[offset], frame.data() + frame.size());
      ASSERT_EQ(verdict.outcome == Outcome::kPassedToKernel, slice == tunnel::kAnySlice);
      ASSERT_TRUE(verdict.outcome != Outcome::kForwarded || verdict.hop.slice == slice);
    }
    CountOutcome(tables.cpus[cpu_index], verdict.outcome);
    const Result result = RunProgram(frame);
    decltype(ReadQueue()) expected_records;
    if (verdict.outcome == Outcome::kForwarded) {
      const Bytes body =
          Bytes(frame).subspan(offset + (is_datagram ? sizeof(HopHeader) : 0), verdict.body_size);
      RecordDatagram(tables, cpu_index, now, body, verdict);
      ExpectForwarded(result, verdict, body);
    } else {
      EXPECT_EQ(result.action, verdict.outcome == Outcome::kPassedToKernel ? XDP_PASS : XDP_DROP);
      EXPECT_EQ(result.frame, frame);
    }
    if (verdict.wakes_worker) {
      expected_records.emplace_back(bpf::RecordType::kEvent, Buffer(sizeof(WakeupEvent)));
    }
    if (verdict.outcome == Outcome::kPassedToWorker) {
      expected_records.emplace_back(
          is_datagram ? bpf::RecordType::kDatagram : bpf::RecordType::kPlainPacket,
          Buffer(frame.begin() + offset, frame.end()));
    }
    EXPECT_EQ(ReadQueue(), expected_records);
  }

  void CompareManyFrames() {
    const int cpu_index = sched_getcpu();
    ASSERT_TRUE(os::PinThreadToCpu(cpu_index).ok());
    nat::Arena arena;
    const TableSet native = TableSet::Allocate(settings_, arena, bpf::GetPossibleCpuCount());
    FillTables(native);
    for (int count = 0; count < 10'000 && !HasFailure(); ++count) {
      if (DrawChance(50)) {
        const NextHopIndex shard = random_.DrawBelow(kShardCount);
        const tunnel::Round round = native.router->rounds[shard];
        EXPECT_EQ(kernel_->tables().CountDatagrams(shard, round),
                  native.CountDatagrams(shard, round));
        const Route detour{kFirstShardAddress, 7001, 0,
                           static_cast<PathHealth>(random_.DrawBelow(3))};
        for (const TableSet* tables : {&native, &kernel_->tables()}) {
          tables->router->rounds[shard] = round + 1;
          tables->SetDetour(detour);
          tables->RequestWakeup();
        }
      }
      CompareOneFrame(native, cpu_index, Time(1s) + count * 1us);
    }
    const std::vector<Copy> expected = ReadCopies(native);
    const std::vector<Copy> copies = ReadCopies(kernel_->tables());
    ASSERT_EQ(copies.size(), expected.size());
    for (size_t index = 0; index < copies.size(); ++index) {
      ASSERT_EQ(copies[index].header.next_hop, expected[index].header.next_hop);
      ASSERT_EQ(BuildDatagram(copies[index].header.hop, copies[index].body),
                BuildDatagram(expected[index].header.hop, expected[index].body));
    }
    for (const Outcome outcome :
         {Outcome::kForwarded, Outcome::kPassedToWorker, Outcome::kPassedToKernel,
          Outcome::kMalformedDatagram, Outcome::kMalformedPacket, Outcome::kStalePacket,
          Outcome::kUnknownRouter}) {
      EXPECT_GT(native.CountOutcomes(outcome), 0) << GetName(outcome);
      EXPECT_EQ(kernel_->tables().CountOutcomes(outcome), native.CountOutcomes(outcome));
    }
  }

  Random random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(EquivalenceTest, KernelAndNativeCodeAgree) {
  std::thread([&] { CompareManyFrames(); }).join();
}

INSTANTIATE_TEST_SUITE_P(Seeds, EquivalenceTest, testing::Range(1, 4));

TEST_F(KernelForwarderTest, SeveralCpusCountAndCopyEveryDatagram) {
  constexpr uint32_t kThreadCount = 4;
  constexpr uint32_t kDatagramCount = 20'000;
  kernel_->tables().RequestWakeup();
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (uint32_t first = 0; first < kThreadCount; ++first) {
      threads.emplace_back([&, first] {
        for (uint32_t number = first; number < kDatagramCount; number += kThreadCount) {
          RunProgram(BuildTunnelFrame(BuildDatagram({.slice = SliceId{1}, .age_us = number},
                                                    Buffer(number % 200, number))));
        }
      });
    }
  }
  EXPECT_EQ(kernel_->tables().CountDatagrams(1, 0), kDatagramCount);
  EXPECT_EQ(ReadQueue().size(), 1);
  std::set<uint32_t> numbers;
  for (const Copy& copy : ReadCopies(kernel_->tables())) {
    const uint32_t number = copy.header.hop.age_us;
    ASSERT_EQ(copy.body, Buffer(number % 200, number));
    ASSERT_TRUE(numbers.insert(number).second);
  }
  EXPECT_EQ(numbers.size(), kDatagramCount);
}

TEST_F(KernelForwarderTest, AnswersAHostsProbeWhileTheWorkerRuns) {
  constexpr tunnel::PathIndex kPath{20'000};
  const tunnel::ClusterKey cluster_key = tunnel::DeriveClusterKey({1});
  const tunnel::MacKey key = tunnel::DeriveHostProbeKey(cluster_key.probe_key, kPath);
  tunnel::WriteKeyTable({&cluster_key, 1}, kernel_->tables().router->keys);
  Buffer probe;
  tunnel::AppendProbe(kPath, 9000, cluster_key.id, key, probe);
  EXPECT_EQ(RunProgram(BuildTunnelFrame(probe)).action, XDP_DROP);

  kernel_->tables().router->heartbeat_end_ns = UINT64_MAX;
  for (int count = 0; count < 3; ++count) {
    RunProgram(
        BuildTunnelFrame(BuildDatagram({.slice = SliceId{1}, .path = kPath, .round = 9000}, {})));
  }
  const Result result = RunProgram(BuildTunnelFrame(probe));
  ASSERT_EQ(result.action, XDP_TX);
  EXPECT_EQ(packet::ipv4::GetDestinationAddress(Bytes(result.frame).subspan(ETH_HLEN)),
            kHostEndpoint.address);
  const auto echo = tunnel::ReadHeader<tunnel::Probe>(Bytes(result.frame).subspan(kDatagramOffset));
  ASSERT_TRUE(echo && echo->type == Type::kEcho && tunnel::IsAuthentic(*echo, key));
  EXPECT_EQ(echo->rounds[0].datagram_count, 3);
}

TEST_F(KernelForwarderTest, UnresolvedNeighborLeavesTheDatagramToTheWorker) {
  ASSERT_EQ(bpf_map_delete_elem(kernel_->GetNextHopMapDescriptor(), &kFirstShardAddress), 0);
  const Buffer datagram = BuildDatagram({.slice = SliceId{0}}, Buffer(40, 1));
  EXPECT_EQ(RunProgram(BuildTunnelFrame(datagram)).action, XDP_DROP);
  EXPECT_EQ(ReadQueue(), (std::vector{std::pair(bpf::RecordType::kDatagram, datagram)}));
  EXPECT_EQ(kernel_->tables().CountDatagrams(0, 0), 0);
}

TEST_F(KernelForwarderTest, OtherPortsBelongToTheKernel) {
  const Buffer datagram = BuildDatagram({.slice = SliceId{0}}, {});
  EXPECT_EQ(RunProgram(BuildTunnelFrame(datagram, {kRouterEndpoint.address, 7000})).action,
            XDP_PASS);
}

TEST_F(KernelForwarderTest, ProgramWithoutAWorkerLeavesAllToTheKernel) {
  const Buffer frame = BuildTunnelFrame(BuildDatagram({.slice = SliceId{0}}, {}));
  EXPECT_EQ(RunProgram(frame).action, XDP_TX);
  kernel_->tables().router->forwarding_end_ns = os::ReadClock().time_since_epoch().count();
  EXPECT_EQ(RunProgram(frame).action, XDP_PASS);
}

TEST_F(KernelForwarderTest, UplinkCarriesNoTunnel) {
  const io::LinkStack bond{.device = {.index = 99}, .receivers = {{.index = kLoopbackIndex}}};
  bpf::IngressTable table(kernel_->object().GetMapDescriptor("ingress_roles"));
  ASSERT_EQ(table.Update(/*underlay=*/{}, &bond), absl::OkStatus());
  EXPECT_EQ(RunProgram(BuildTunnelFrame(BuildDatagram({.slice = SliceId{0}}, {}))).action,
            XDP_DROP);
  EXPECT_EQ(kernel_->tables().CountOutcomes(Outcome::kDatagramFromUplink), 1);
  const PacketBuffer reply = packet::BuildPacket({.destination = {kFirstPublicAddress, 80}});
  EXPECT_EQ(RunProgram(BuildFrame(reply)).action, XDP_TX);
}

TEST_F(KernelForwarderTest, FloodOfOversizeRepliesLeavesRoomForAnotherSource) {
  const auto count_queued = [&](uint32_t source, int count) {
    const uint64_t previous_count = kernel_->tables().CountOutcomes(Outcome::kPassedToWorker);
    const Buffer frame = BuildFrame(packet::BuildPacket({.source = {{0xcb00'7100 + source}, 9},
                                                         .destination = {kFirstPublicAddress, 5000},
                                                         .payload = std::string(1460, 'x')}));
    for (int index = 0; index < count; ++index) RunProgram(frame);
    return kernel_->tables().CountOutcomes(Outcome::kPassedToWorker) - previous_count;
  };
  const uint64_t share = count_queued(1, 6000);
  EXPECT_GT(share, 2500);
  EXPECT_EQ(kernel_->tables().CountOutcomes(Outcome::kWorkerQueueFull), 6000 - share);
  EXPECT_EQ(count_queued(2, 1000), 1000);

  // Forged sources leave room for the datagrams that wait for a route.
  for (uint32_t source = 3; source < 200; ++source) count_queued(source, 30);
  const uint64_t drop_count = kernel_->tables().CountOutcomes(Outcome::kWorkerQueueFull);
  const Buffer frame = BuildTunnelFrame(
      BuildDatagram({.type = Type::kSliceMessage, .slice = SliceId{6}}, Buffer(1000)));
  for (int index = 0; index < 500; ++index) RunProgram(frame);
  EXPECT_EQ(kernel_->tables().CountOutcomes(Outcome::kWorkerQueueFull), drop_count);

  while (!ReadQueue().empty()) {
  }
  EXPECT_EQ(count_queued(1, 6000), share);
}

TEST_F(KernelForwarderTest, FragmentsOfAReplyReachTheWorkerInOrder) {
  std::vector<std::pair<bpf::RecordType, Buffer>> expected_records;
  packet::SplitIntoFragments(
      packet::BuildPacket(
          {.destination = {kFirstPublicAddress, 5000}, .payload = std::string(2000, 'x')}),
      /*mtu=*/1500, [&](Bytes fragment) {
        EXPECT_EQ(RunProgram(BuildFrame(fragment)).action, XDP_DROP);
        expected_records.emplace_back(bpf::RecordType::kPlainPacket,
                                      Buffer(fragment.begin(), fragment.end()));
      });
  EXPECT_EQ(ReadQueue(), expected_records);
}

}  // namespace
}  // namespace shardnat::fabric
