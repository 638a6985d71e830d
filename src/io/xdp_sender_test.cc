#include "io/xdp_sender.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>

#include <thread>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class XdpSenderTest : public os::NetworkNamespaceFixture {
 protected:
  static constexpr uint16_t kEtherType = ETH_P_802_EX1;

  void SetUp() override {
    NetworkNamespaceFixture::SetUp();
    if (IsSkipped()) return;
    for (const char* name : {"first", "second"}) {
      RunCommand(fmt::format(
          "ip link add {0} up numtxqueues 1 numrxqueues 1 type veth peer {0}-peer", name));
      RunCommand(fmt::format("ip link set {}-peer up", name));
    }
    first_ = if_nametoindex("first");
    second_ = if_nametoindex("second");
    receiver_ =
        os::FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, htons(kEtherType)));
  }

  bool TrySendFrame(uint32_t interface_index, uint8_t number, size_t size = ETH_ZLEN) {
    std::vector<uint8_t> frame(size, number);
    Store16(&frame[2 * ETH_ALEN], kEtherType);
    return sender_.TrySendFrames(interface_index, std::array{Bytes(frame)});
  }
  std::vector<int> ReceiveNumbers() const {
    std::vector<int> numbers;
    for (uint8_t number = 0; recv(receiver_.Get(), &number, 1, 0) == 1;) numbers.push_back(number);
    return numbers;
  }
  // The kernel frees the queue of a closed socket in the background.
  void RefreshUntilSent(uint32_t interface_index, uint8_t number) {
    for (int count = 0; count < 500; ++count) {
      sender_.Refresh(now_ += 1min, interface_index).IgnoreError();
      if (TrySendFrame(interface_index, number)) return;
      std::this_thread::sleep_for(10ms);
    }
    FAIL() << "no socket was opened";
  }

  Time now_;
  uint32_t first_ = 0;
  uint32_t second_ = 0;
  os::FileDescriptor receiver_;
  XdpSender sender_{/*queue_index=*/0};
};

TEST_F(XdpSenderTest, SendsOnlyOnItsInterfaceAndReusesItsBuffers) {
  EXPECT_FALSE(TrySendFrame(first_, 1));
  ASSERT_EQ(sender_.Refresh(now_, first_), absl::OkStatus());
  EXPECT_FALSE(TrySendFrame(second_, 2));
  EXPECT_FALSE(TrySendFrame(first_, 3, /*size=*/9000));
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(TrySendFrame(first_, count));
    ASSERT_THAT(ReceiveNumbers(), ElementsAre(count % 256));
  }
  RefreshUntilSent(second_, 4);
  EXPECT_FALSE(TrySendFrame(first_, 5));
  EXPECT_THAT(ReceiveNumbers(), ElementsAre(4));
  EXPECT_EQ(sender_.drop_count(), 0);
}

TEST_F(XdpSenderTest, FrameThatTheDeviceRefusedIsCountedAndNeverLeaves) {
  ASSERT_EQ(sender_.Refresh(now_, first_), absl::OkStatus());
  RunCommand("ip link set first down");
  EXPECT_TRUE(TrySendFrame(first_, 1));
  EXPECT_EQ(sender_.drop_count(), 1);
  RunCommand("ip link set first up");
  EXPECT_FALSE(TrySendFrame(first_, 2));
  EXPECT_THAT(ReceiveNumbers(), IsEmpty());
  RefreshUntilSent(first_, 3);
  EXPECT_THAT(ReceiveNumbers(), ElementsAre(3));
}

TEST_F(XdpSenderTest, MissingQueueIsReported) {
  XdpSender sender(/*queue_index=*/1);
  EXPECT_THAT(sender.Refresh(now_, first_).ToString(), testing::HasSubstr("queue 1 of first"));
}

}  // namespace
}  // namespace shardnat::io
