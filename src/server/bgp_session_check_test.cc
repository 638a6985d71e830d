#include "server/bgp_session_check.h"

#include <sys/socket.h>

#include <thread>

#include "io/socket_address.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::server {
namespace {

using BgpSessionCheckTest = os::NetworkNamespaceFixture;

TEST_F(BgpSessionCheckTest, NeighborsFirstDataIsNoticedAtTheNextRead) {
  RunCommand("ip link set lo up");
  const sockaddr_in endpoint = io::ToSocketAddress({Ipv4Address::FromOctets(127, 0, 0, 1), 179});
  const auto* address = reinterpret_cast<const sockaddr*>(&endpoint);
  const os::FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(listener.Get(), address, sizeof(endpoint)), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  const os::FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(client.Get(), address, sizeof(endpoint)), 0);
  BgpSessionCheck check;
  constexpr Time kStart{1h};
  EXPECT_FALSE(check.CheckSession(kStart).ok());

  const os::FileDescriptor neighbor(accept4(listener.Get(), nullptr, nullptr, SOCK_CLOEXEC));
  char byte = 0;
  ASSERT_EQ(send(neighbor.Get(), &byte, 1, 0), 1);
  ASSERT_EQ(recv(client.Get(), &byte, 1, 0), 1);
  constexpr Time kNextReadTime = kStart + BgpSessionCheck::kReadInterval;
  EXPECT_FALSE(check.CheckSession(kNextReadTime - 1ms).ok());
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(check.CheckSession(kNextReadTime), absl::OkStatus());
  EXPECT_LE(check.GetLastDataTime(), kNextReadTime - 40ms);  // The kernel counts in jiffies.
  EXPECT_GT(check.GetLastDataTime(), kNextReadTime - 1min);
}

}  // namespace
}  // namespace shardnat::server
