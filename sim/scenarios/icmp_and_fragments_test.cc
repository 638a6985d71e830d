// Packets without a transport header of their own find their session in every situation.

#include <algorithm>

#include "packet/fragmenter.h"
#include "packet/reassembler.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::PacketBuffer;
using packet::Protocol;

constexpr SliceId kSlice{0};

enum class Situation : uint8_t { kSteady, kAfterFailover, kOnPreviousHolder };

class IcmpAndFragmentsTest : public testing::TestWithParam<Situation> {
 protected:
  // The flows of tenants 1 and 2 have the same tuple and the same slice.
  FlowSpec GetSpec(int tenant, Protocol protocol) {
    Endpoint remote{GetServerAddress(0), protocol == Protocol::kIcmp ? uint16_t{0} : uint16_t{443}};
    while (sim_.GetHomeSlice({sim_.GetVm(1), protocol, remote}) != kSlice ||
           sim_.GetHomeSlice({sim_.GetVm(2), protocol, remote}) != kSlice) {
      ++remote.address.value;
    }
    return {sim_.GetVm(tenant), protocol, remote, 40'000};
  }

  void EnterSituation() {
    const Node owner = sim_.GetOwner(kSlice);
    if (GetParam() == Situation::kAfterFailover) sim_.cluster().CrashNode(owner);
    if (GetParam() == Situation::kOnPreviousHolder) {
      ASSERT_TRUE(sim_.administrator().DrainShard(owner).ok());
    }
    sim_.RunFor(1s);
    sim_.traffic().TakeRawPackets();  // The duplicates that a replay causes.
  }

  Scenario sim_;
};

INSTANTIATE_TEST_SUITE_P(Situations, IcmpAndFragmentsTest,
                         testing::Values(Situation::kSteady, Situation::kAfterFailover,
                                         Situation::kOnPreviousHolder));

// "Fragmentation needed" from `source`, which quotes only 8 transport bytes of `cause`.
PacketBuffer BuildMinimalError(Ipv4Address source, const PacketBuffer& cause) {
  constexpr size_t kQuotedSize =
      packet::ipv4::kMinHeaderSize + packet::icmp::kMinQuotedTransportSize;
  return packet::BuildPacket({.protocol = Protocol::kIcmp,
                              .source = {source},
                              .destination = {packet::ParsePacket(cause).GetSourceAddress()},
                              .icmp_type = packet::icmp::kDestinationUnreachable,
                              .icmp_code = 4,
                              .payload = {cause.begin(), cause.begin() + kQuotedSize}});
}

TEST_P(IcmpAndFragmentsTest, ErrorQuotesThePacketAsItsSenderKnowsIt) {
  const FlowSpec spec = GetSpec(1, Protocol::kTcp);
  RawFlow flow(sim_, spec);
  const packet::PacketSpec segment{.sequence = 1, .ack = 1, .payload = std::string(1360, 'x')};
  const PacketBuffer at_server = flow.ExchangePacket(Side::kVm, segment).at(0).bytes;
  const PacketBuffer at_vm = flow.ExchangePacket(Side::kServer, segment).at(0).bytes;
  EnterSituation();

  flow.SendPacket(Side::kServer, BuildMinimalError(GetServerAddress(200), at_server));
  const RawPacket inbound = CollectRawPackets(sim_).at(0);
  EXPECT_EQ(inbound.vm, spec.vm.id);
  EXPECT_EQ(packet::ParsePacket(inbound.bytes).flow_destination,
            (Endpoint{spec.vm.address, spec.inside_port}));

  flow.SendPacket(Side::kVm, BuildMinimalError(spec.vm.address, at_vm));
  const RawPacket outbound = CollectRawPackets(sim_).at(0);
  const packet::PacketView error = packet::ParsePacket(outbound.bytes);
  EXPECT_EQ(error.GetSourceAddress(), flow.GetPublicEndpoint().address);
  EXPECT_EQ(error.flow_source, flow.GetPublicEndpoint());
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, segment));
}

TEST_P(IcmpAndFragmentsTest, EchoesWithOneIdentifierReachTheirSenders) {
  for (const int tenant : {1, 2}) sim_.ConnectFlow(GetSpec(tenant, Protocol::kIcmp));
  EnterSituation();
  for (const Flow& flow : sim_.traffic().flows()) EXPECT_TRUE(sim_.AuditFlow(flow));
}

std::string MakePayload(VmId vm) {
  std::string payload(4000, static_cast<char>('a' + ToNumber(vm)));
  payload.back() = '.';
  return payload;
}

// Reassembles as the receivers' kernels would, and returns each receiver with its payload, sorted.
std::vector<std::pair<std::optional<VmId>, std::string>> ReassemblePayloads(
    const std::vector<RawPacket>& fragments) {
  packet::Reassembler reassembler;
  std::vector<std::pair<std::optional<VmId>, std::string>> payloads;
  for (const auto& [vm, bytes] : fragments) {
    const auto whole = reassembler.AddFragment(Time(), {}, ToNumber(vm.value_or(VmId{})),
                                               packet::ParsePacket(bytes));
    if (!whole) continue;
    EXPECT_TRUE(packet::HasValidChecksums(whole->GetView().bytes));
    payloads.emplace_back(vm, AsStringView(whole->GetView().GetPayload()));
  }
  std::sort(payloads.begin(), payloads.end());
  return payloads;
}

TEST_P(IcmpAndFragmentsTest, InterleavedFragmentsWithOneIpIdStayApartInEveryOrder) {
  const std::array vms = {sim_.GetVm(1).id, sim_.GetVm(2).id};
  std::array flows = {RawFlow(sim_, GetSpec(1, Protocol::kUdp)),
                      RawFlow(sim_, GetSpec(2, Protocol::kUdp))};
  EnterSituation();

  for (const Side sender : {Side::kVm, Side::kServer}) {
    std::array<std::vector<PacketBuffer>, 2> fragments;
    std::vector<std::pair<std::optional<VmId>, std::string>> expected_payloads;
    for (const size_t flow : {0, 1}) {
      const std::string payload = MakePayload(vms[flow]);
      packet::SplitIntoFragments(
          flows[flow].BuildPacket(sender, {.payload = payload, .ip_id = 7, .dont_fragment = false}),
          1400, [&](Bytes bytes) { fragments[flow].emplace_back(bytes.begin(), bytes.end()); });
      expected_payloads.emplace_back(sender == Side::kVm ? std::nullopt : std::optional(vms[flow]),
                                     payload);
    }
    std::array order = {0, 1, 2};
    do {
      // One server never has two packets with one ID in transit to one address.
      for (size_t step = 0; step < 6; ++step) {
        const size_t flow = sender == Side::kVm ? step % 2 : step / 3;
        const size_t position = sender == Side::kVm ? step / 2 : step % 3;
        flows[flow].SendPacket(sender, fragments[flow].at(order[position]));
      }
      EXPECT_TRUE(ReassemblePayloads(CollectRawPackets(sim_)) == expected_payloads);
    } while (std::next_permutation(order.begin(), order.end()));
  }
}

}  // namespace
}  // namespace shardnat::sim
