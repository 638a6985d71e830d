#include "io/tun_device.h"

#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "io/udp_socket.h"
#include "os/testing/network_namespace_fixture.h"
#include "packet/checksum.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::io {
namespace {

using ::testing::ElementsAre;

class TunDeviceTest : public os::NetworkNamespaceFixture {
 protected:
  void OpenDevice() {
    device_ = TunDevice::Open("tun", TunDevice::QueueMode::kSingle).value();
    RunCommand("ip address replace 192.0.2.1/24 dev tun");
    RunCommand("ip link set tun up");
  }

  // Sends `bytes` into the device as UDP datagrams.
  static void SendDatagrams(std::string_view bytes, uint16_t segment_size) {
    const DatagramTrain train = {{Ipv4Address::FromOctets(192, 0, 2, 2), 9},
                                 SocketIndex::kPrimary,
                                 segment_size,
                                 AsBytes(bytes)};
    UdpSocket::Open({})->Send({&train, 1});
  }

  // Sends datagrams of 3 bytes, and returns the payloads read.
  std::vector<std::string> TransferDatagrams(std::string_view bytes) {
    SendDatagrams(bytes, 3);
    return ReadPayloads();
  }

  std::vector<std::string> ReadPayloads() {
    const PacketBatch batch = device_->ReadPackets().value();
    std::vector<std::string> payloads;
    for (const Bytes packet : batch.packets) {
      const packet::PacketView view = packet::ParsePacket(packet);
      payloads.emplace_back(view.IsValid() ? AsStringView(view.GetPayload()) : "invalid");
    }
    return payloads;
  }

  std::unique_ptr<TunDevice> device_;
};

TEST_F(TunDeviceTest, UdpTrainIsReadAsOrdinaryPackets) {
  OpenDevice();
  EXPECT_THAT(TransferDatagrams("aaabbbc"), ElementsAre("aaa", "bbb", "c"));
}

TEST_F(TunDeviceTest, TsoFrameWithATotalLengthOfZeroIsSegmented) {
  OpenDevice();
  const std::string first(100, 'a');
  packet::PacketBuffer frame = packet::BuildPacket({.payload = first + "b"});
  Store16(&frame[packet::ipv4::kLengthOffset], 0);
  packet::StoreIpChecksum(frame.data());
  // A virtio_net_hdr: TCP segments of 100 bytes behind 40 of headers, with a partial checksum.
  frame.insert(frame.begin(), {1, 1, 40, 0, 100, 0, 20, 0, 16, 0});
  const os::FileDescriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(sender.Get(), SOL_PACKET, PACKET_VNET_HDR, &is_enabled, sizeof(is_enabled)),
            0);
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ETH_P_IP),
                           .sll_ifindex = static_cast<int>(if_nametoindex("tun"))};
  ASSERT_EQ(sendto(sender.Get(), frame.data(), frame.size(), 0,
                   reinterpret_cast<const sockaddr*>(&device), sizeof(device)),
            frame.size());
  EXPECT_THAT(ReadPayloads(), ElementsAre(first, "b"));
}

TEST_F(TunDeviceTest, ResetsTheHeaderSizeOfAPersistentDevice) {
  OpenDevice();
  ASSERT_TRUE(device_->MakePersistent().ok());
  const int header_size = 12;
  ASSERT_EQ(ioctl(device_->GetDescriptor(), TUNSETVNETHDRSZ, &header_size), 0);
  device_.reset();
  OpenDevice();
  EXPECT_THAT(TransferDatagrams("a"), ElementsAre("a"));
}

TEST_F(TunDeviceTest, DeviceHasAnOwner) {
  OpenDevice();
  EXPECT_THAT(os::RunCommand({.arguments = {"ip", "-details", "link", "show", "tun"}}).value(),
              testing::HasSubstr(" user root"));
}

TEST_F(TunDeviceTest, DeletionIsAnError) {
  OpenDevice();
  RunCommand("ip link delete tun");
  EXPECT_FALSE(device_->ReadPackets().ok());
}

}  // namespace
}  // namespace shardnat::io
