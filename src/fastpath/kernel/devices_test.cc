// The shard's program on the kernel's devices. Each NIC is a veth device whose peer plays the
// switch. scripts/test-debian-kernel runs these on a kernel that has VLANs and bonds.

#include <arpa/inet.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include <thread>

#include "bpf/attachment.h"
#include "bpf/next_hop_table.h"
#include "fastpath/kernel/testing/test_frames.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::fastpath {
namespace {

// Sends and receives IPv4 frames on one device.
class SwitchPort {
 public:
  explicit SwitchPort(const char* name) {
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_IP),
                              .sll_ifindex = static_cast<int>(if_nametoindex(name))};
    EXPECT_EQ(bind(socket_.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  }

  void SendFrame(Bytes frame) const {
    EXPECT_EQ(send(socket_.Get(), frame.data(), frame.size(), 0), frame.size());
  }

  bool ReceiveFrame(Duration timeout = 10s) const {
    pollfd entry{.fd = socket_.Get(), .events = POLLIN};
    return poll(&entry, 1, static_cast<int>(timeout / 1ms)) == 1 &&
           recv(socket_.Get(), nullptr, 0, MSG_TRUNC) > 0;
  }

 private:
  os::FileDescriptor socket_{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
};

class DevicesTest : public os::NetworkNamespaceFixture {
 protected:
  // Adds nic0 with the peer port0, and so on.
  static void AddNics(int count) {
    for (int index = 0; index < count; ++index) {
      RunCommand(fmt::format("ip link add port{0} up type veth peer name nic{0}", index));
      RunCommand(fmt::format("ethtool -K port{} gro on txvlan off", index));
    }
  }

  void StartProgram(const std::string& underlay_name, const std::string& uplink_name) {
    RunCommand("ip link set " + underlay_name + " up");
    RunCommand("ip link set " + uplink_name + " up");
    RunCommand("ip address add 192.0.2.2/24 dev " + uplink_name);
    RunCommand("ip neighbor add 192.0.2.1 lladdr 02:00:00:00:00:09 dev " + uplink_name);
    RunCommand("ip route add default via 192.0.2.1");
    path_ =
        LoadTestFastPath({.session_capacity = 8, .vm_capacity = 8, .max_packet_age = 1h}, random_)
            .value();
    worker_.emplace(path_->tables(), 0).AddSession(flow_);
    attachment_ = bpf::Attachment::Create(path_->object(), underlay_name, uplink_name).value();
    ASSERT_EQ(attachment_->Attach(), absl::OkStatus());
    bpf::NextHopTable next_hops(path_->GetNextHopMapDescriptor(),
                                std::bind_front(&bpf::Attachment::FindOutput, attachment_.get()),
                                Ipv4Address::FromOctets(203, 0, 113, 1));
    ASSERT_EQ(next_hops.Refresh(), absl::OkStatus());
  }

  static bool WaitUntil(const std::function<bool()>& condition) {
    for (int count = 0; count < 1000; ++count) {
      if (condition()) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }

  uint64_t ReadCounter(Counter counter) const { return path_->tables().ReadCounter(counter); }

  Random random_{1};
  const TestFlow flow_{1, packet::Protocol::kUdp};
  const tunnel::Buffer outbound_ =
      BuildTunnelFrame(flow_.EncapsulateOutbound(flow_.BuildOutboundPacket()));
  std::optional<KernelFastPath> path_;
  std::optional<TestWorker> worker_;
  std::unique_ptr<bpf::Attachment> attachment_;
};

TEST_F(DevicesTest, RefusedRedirectIsCountedAndTheNextPacketGoesToAWorker) {
  AddNics(2);
  ASSERT_NO_FATAL_FAILURE(StartProgram("nic0", "nic1"));
  const SwitchPort underlay("port0");
  const SwitchPort uplink("port1");
  underlay.SendFrame(outbound_);
  EXPECT_TRUE(uplink.ReceiveFrame());

  RunCommand("ethtool -K port1 gro off");  // Then nic1 refuses XDP's frames.
  underlay.SendFrame(outbound_);
  EXPECT_TRUE(WaitUntil([&] {
    attachment_->Restore();
    return !attachment_->GetRedirectStatus().ok();
  }));
  EXPECT_THAT(attachment_->GetRedirectStatus().ToString(), testing::HasSubstr("nic1 refuses"));
  // Each CPU loses one frame.
  uint64_t sent_count = 2;
  EXPECT_TRUE(WaitUntil([&] {
    underlay.SendFrame(outbound_);
    ++sent_count;
    return ReadCounter(Counter::kOutboundSentByWorker) > 0;
  }));
  EXPECT_TRUE(WaitUntil([&] {
    CounterMap drops;
    attachment_->AddDropCounters(drops);
    return 1 + drops["xdp_redirect_failed"] + ReadCounter(Counter::kOutboundSentByWorker) ==
           sent_count;
  }));
}

TEST_F(DevicesTest, VlansOnABondUseOnlyItsActiveMember) {
  if (!os::RunCommand(
           {.arguments = {"ip", "link", "add", "bond", "type", "bond", "mode", "active-backup"}})
           .ok()) {
    GTEST_SKIP() << "the kernel has no bonds";
  }
  AddNics(2);
  RunCommand("ip link set nic0 master bond");
  RunCommand("ip link set nic1 master bond");
  RunCommand("ip link set bond up");
  for (const char* parent : {"bond", "port0", "port1"}) {
    for (const int id : {10, 20}) {
      RunCommand(fmt::format("ip link add {0}.{1} link {0} up type vlan id {1}", parent, id));
    }
  }
  RunCommand("ip link set bond type bond active_slave nic0");
  ASSERT_NO_FATAL_FAILURE(StartProgram("bond.10", "bond.20"));
  EXPECT_FALSE(io::FindLinkStack("bond.10").value().device.has_generic_xdp);
  const std::array underlays = {SwitchPort("port0.10"), SwitchPort("port1.10")};
  const std::array uplinks = {SwitchPort("port0.20"), SwitchPort("port1.20")};

  // As a switch that floods.
  underlays[1].SendFrame(outbound_);
  underlays[0].SendFrame(outbound_);
  EXPECT_TRUE(uplinks[0].ReceiveFrame());
  EXPECT_FALSE(uplinks[0].ReceiveFrame(200ms));
  EXPECT_EQ(ReadCounter(Counter::kOutboundTranslated), 1);

  // No Restore() is needed.
  RunCommand("ip link set bond type bond active_slave nic1");
  EXPECT_TRUE(WaitUntil([&] {
    underlays[1].SendFrame(outbound_);
    return uplinks[1].ReceiveFrame(10ms);
  }));

  uplinks[1].SendFrame(outbound_);
  EXPECT_TRUE(WaitUntil([&] { return ReadCounter(Counter::kDatagramFromUplink) == 1; }));
}

}  // namespace
}  // namespace shardnat::fastpath
