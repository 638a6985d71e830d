// The shard's program on VLANs and bonds. Test frames appear to come from the loopback interface.

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "bpf/ingress_table.h"
#include "fastpath/kernel/testing/test_frames.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::fastpath {
namespace {

constexpr uint16_t kUnderlayVlan = 10;
constexpr uint16_t kUplinkVlan = 20;

tunnel::Buffer AddVlanTag(tunnel::Buffer frame, uint16_t control_information) {
  constexpr size_t kTagOffset = 12;
  frame.insert(frame.begin() + kTagOffset, 4, 0);
  Store32(&frame[kTagOffset], 0x8100'0000 | control_information);
  return frame;
}

class InterfacesTest : public os::NetworkNamespaceFixture {
 protected:
  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (IsSkipped()) return;
    path_ = LoadTestFastPath({.session_capacity = 8, .vm_capacity = 8}, random_).value();
    worker_.emplace(path_->tables(), 0).AddSession(flow_);
    table_.emplace(path_->object().GetMapDescriptor("ingress_roles"));
  }

  void SetStacks(const io::LinkStack& underlay, const io::LinkStack* uplink = nullptr) {
    ASSERT_EQ(table_->Update(underlay, uplink), absl::OkStatus());
  }

  void UseVlans() {
    const io::LinkStack uplink{.vlan_id = kUplinkVlan, .receivers = {loopback_}};
    SetStacks({.vlan_id = kUnderlayVlan, .receivers = {loopback_}}, &uplink);
    for (const auto& [address, vlan_id] :
         {std::pair(bpf::kInternetDestination, kUplinkVlan),
          std::pair(flow_.attachment.host_address, kUnderlayVlan)}) {
      bpf::NextHop next_hop = kTestNextHop;
      next_hop.vlan_id = vlan_id;
      ASSERT_EQ(bpf_map_update_elem(path_->GetNextHopMapDescriptor(), &address, &next_hop, 0), 0);
    }
  }

  void ExpectPassedUnchanged(const tunnel::Buffer& frame) {
    const ProgramResult result = RunProgram(*path_, frame);
    EXPECT_EQ(result.action, XDP_PASS);
    EXPECT_EQ(result.frame, frame);
  }

  Random random_{1};
  const io::Link loopback_{.index = kTestNextHop.interface_index};
  const TestFlow flow_{1, packet::Protocol::kTcp};
  const tunnel::Buffer outbound_ =
      BuildTunnelFrame(flow_.EncapsulateOutbound(flow_.BuildOutboundPacket()));
  std::optional<KernelFastPath> path_;
  std::optional<TestWorker> worker_;
  std::optional<bpf::IngressTable> table_;
};

TEST_F(InterfacesTest, PacketLeavesOnTheVlanOfItsNextHop) {
  const tunnel::Buffer untagged_output = RunProgram(*path_, outbound_).frame;
  UseVlans();
  const ProgramResult result = RunProgram(*path_, AddVlanTag(outbound_, kUnderlayVlan));
  EXPECT_EQ(result.action, XDP_TX);
  EXPECT_EQ(result.frame, AddVlanTag(untagged_output, kUplinkVlan));

  const ProgramResult delivery =
      RunProgram(*path_, AddVlanTag(BuildPlainFrame(flow_.BuildInboundPacket()), kUplinkVlan));
  EXPECT_EQ(delivery.action, XDP_TX);
  EXPECT_EQ(Load32(&delivery.frame[12]), 0x8100'0000 | kUnderlayVlan);
}

TEST_F(InterfacesTest, EchoAndKernelsFrameKeepTheirTag) {
  constexpr uint16_t kTagWithPriority = 0xa000 | kUnderlayVlan;
  UseVlans();
  tunnel::Buffer probe;
  tunnel::AppendProbe(tunnel::GetRouterPath(kTestRouter), 1, GetTestKey().id,
                      GetTestKey().probe_key, probe);
  const ProgramResult echo =
      RunProgram(*path_, AddVlanTag(BuildTunnelFrame(probe), kTagWithPriority));
  EXPECT_EQ(echo.action, XDP_TX);
  EXPECT_EQ(Load32(&echo.frame[12]), 0x8100'0000 | kTagWithPriority);
  ExpectPassedUnchanged(AddVlanTag(tunnel::Buffer(64, 7), kTagWithPriority));
}

TEST_F(InterfacesTest, OtherNetworksOfTheDeviceAreLeftToTheKernel) {
  ExpectPassedUnchanged(AddVlanTag(outbound_, kUnderlayVlan));
  UseVlans();
  ExpectPassedUnchanged(outbound_);
  ExpectPassedUnchanged(AddVlanTag(outbound_, 30));
  ExpectPassedUnchanged(AddVlanTag(outbound_, 0));
}

TEST_F(InterfacesTest, TunnelDatagramFromTheUplinkIsDropped) {
  UseVlans();
  EXPECT_EQ(RunProgram(*path_, AddVlanTag(outbound_, kUplinkVlan)).action, XDP_DROP);
  const io::LinkStack bond{.device = {.index = 99}, .receivers = {{.index = 98}, loopback_}};
  SetStacks({.receivers = {{.index = 97}}}, &bond);
  EXPECT_EQ(RunProgram(*path_, outbound_).action, XDP_DROP);
  EXPECT_EQ(path_->tables().ReadCounter(Counter::kDatagramFromUplink), 2);
}

TEST_F(InterfacesTest, BackupMemberOfABondTranslatesNothing) {
  io::LinkStack bond{.receivers = {loopback_}};
  bond.receivers[0].is_backup_member = true;
  SetStacks(bond);
  ExpectPassedUnchanged(outbound_);
  bond.device.accepts_backup_members = true;
  SetStacks(bond);
  EXPECT_EQ(RunProgram(*path_, outbound_).action, XDP_TX);
}

}  // namespace
}  // namespace shardnat::fastpath
