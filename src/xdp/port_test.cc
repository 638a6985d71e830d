#include "xdp/port.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::xdp {
namespace {

// A port on the veth interface "local", and a packet socket on its peer "remote".
class PortTest : public os::NetworkNamespaceFixture {
 protected:
  void OpenPort() {
    RunCommand("ip link add local up type veth peer name remote address 02:00:00:00:00:02");
    RunCommand("ip link set remote up");
    port_ = Port::Open("local", 0).value();
    port_->SetNextHop(io::MacAddress{2, 0, 0, 0, 0, 2});
    receiver_ = os::FileDescriptor(socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_IP)));
    const int buffer_bytes = 4 << 20;
    setsockopt(receiver_.Get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(buffer_bytes));
  }

  // Sends one packet for each character of `labels`, in one flush.
  void SendPackets(std::string_view labels) {
    for (const char label : labels) std::ranges::fill(port_->AppendPacket(60), label);
    port_->FlushPackets();
  }

  // Returns the labels of the packets that are addressed to "remote", up to a '.'.
  std::string ReceiveLabels() const {
    std::string labels;
    pollfd request = {.fd = receiver_.Get(), .events = POLLIN};
    while (!labels.ends_with('.') && poll(&request, 1, 5000) == 1) {
      char label = 0;
      sockaddr_ll source{};
      socklen_t source_size = sizeof(source);
      recvfrom(receiver_.Get(), &label, 1, 0, reinterpret_cast<sockaddr*>(&source), &source_size);
      if (source.sll_pkttype == PACKET_HOST) labels += label;
    }
    return labels;
  }

  std::unique_ptr<Port> port_;
  os::FileDescriptor receiver_;
};

TEST_F(PortTest, OneFlushSendsMoreThanTheKernelsBatch) {
  OpenPort();
  const std::string labels = std::string(200, 'a') + ".";
  SendPackets(labels);
  EXPECT_EQ(ReceiveLabels(), labels);
}

TEST_F(PortTest, PacketsFromAnOutageAreCountedAndNeverDelivered) {
  OpenPort();
  for (const std::string interface : {"local", "remote"}) {
    RunCommand("ip link set down " + interface);
    SendPackets(std::string(40, 'a'));
    SendPackets(std::string(10, 'b'));
    RunCommand("ip link set up " + interface);
    SendPackets("c.");
    EXPECT_EQ(ReceiveLabels(), "c.") << interface;
  }
  CounterMap drops;
  port_->AddDropCounters(drops);
  EXPECT_EQ(drops["xdp_transmit_failed"], 100);
}

TEST_F(PortTest, QueueCanBeReopenedAtOnce) {
  OpenPort();
  for (int count = 0; count < 20; ++count) {
    port_.reset();
    absl::StatusOr<std::unique_ptr<Port>> port = Port::Open("local", 0);
    ASSERT_EQ(port.status(), absl::OkStatus());
    port_ = *std::move(port);
  }
}

}  // namespace
}  // namespace shardnat::xdp
