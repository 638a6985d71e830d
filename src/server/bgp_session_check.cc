#include "server/bgp_session_check.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/status.h"
#include "io/netlink_socket.h"

namespace shardnat::server {
namespace {

constexpr uint16_t kBgpPort = 179;
constexpr uint32_t kEstablishedStateMask = 1 << 1;

// Returns the time since a socket's last data, unless the socket is no BGP session.
std::optional<Duration> GetSessionSilence(const nlmsghdr& reply) {
  const auto& socket = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&reply));
  const Bytes attribute =
      io::FindAttribute(io::GetAttributes(reply, sizeof(socket)), INET_DIAG_INFO);
  const bool is_bgp =
      ntohs(socket.id.idiag_sport) == kBgpPort || ntohs(socket.id.idiag_dport) == kBgpPort;
  if (!is_bgp || attribute.empty()) return std::nullopt;
  tcp_info info{};
  std::memcpy(&info, attribute.data(), std::min(attribute.size(), sizeof(info)));
  // The kernel also completes handshakes for a daemon that hangs. If it is the local one, the
  // socket has no inode, and if it is the neighbor's, no data arrives.
  if (socket.idiag_inode == 0 || info.tcpi_data_segs_in == 0) return std::nullopt;
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

// Returns the least GetSessionSilence() of all sockets.
absl::StatusOr<Duration> ReadSessionSilence() {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open(NETLINK_SOCK_DIAG));
  Duration silence = Duration::max();
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    netlink.BeginRequest(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                         inet_diag_req_v2{.sdiag_family = family,
                                          .sdiag_protocol = IPPROTO_TCP,
                                          .idiag_ext = 1 << (INET_DIAG_INFO - 1),
                                          .idiag_states = kEstablishedStateMask});
    RETURN_IF_ERROR(netlink.SendRequest(
        "cannot list TCP sockets, which needs the kernel module tcp_diag",
        [&](const nlmsghdr& reply) {
          silence = std::min(silence, GetSessionSilence(reply).value_or(Duration::max()));
        }));
  }
  if (silence != Duration::max()) return silence;
  return MakeFailedPrecondition("no BGP session is established; check the routing daemon");
}

}  // namespace

absl::Status BgpSessionCheck::CheckSession(Time now) {
  if (now - kReadInterval < read_time_) return status_;
  read_time_ = now;
  const absl::StatusOr<Duration> silence = ReadSessionSilence();
  if (silence.ok()) last_data_time_ = now - *silence;
  status_ = silence.status();
  return status_;
}

}  // namespace shardnat::server
