#include "io/ping_socket.h"

#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "io/socket_address.h"
#include "os/system_error.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::io {
namespace {

namespace icmp = packet::icmp;

constexpr size_t kMessageSize = icmp::kHeaderSize + sizeof(uint64_t);
constexpr int kMaxReadCount = 1024;

bool IsIpv4(const Gateway& address) { return std::holds_alternative<Ipv4Address>(address); }

template <typename Address>
int ConnectSocket(int descriptor, const Address& address) {
  return connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

absl::StatusOr<os::FileDescriptor> CreateSocket(const Gateway& destination) {
  constexpr int kType = SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC;
  os::FileDescriptor descriptor(IsIpv4(destination) ? socket(AF_INET, kType, IPPROTO_ICMP)
                                                    : socket(AF_INET6, kType, IPPROTO_ICMPV6));
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor.Get(),
                                      "cannot create an ICMP socket, which needs CAP_NET_RAW"));
  // Like a tenant's packet, a request may be fragmented by a router, but not by this machine.
  static_assert(IP_PMTUDISC_INTERFACE == IPV6_PMTUDISC_INTERFACE);
  const int mode = IP_PMTUDISC_INTERFACE;
  const auto [level, option] = IsIpv4(destination) ? std::pair(SOL_IP, IP_MTU_DISCOVER)
                                                   : std::pair(SOL_IPV6, IPV6_MTU_DISCOVER);
  RETURN_IF_ERROR(
      os::CheckSystemCall(setsockopt(descriptor.Get(), level, option, &mode, sizeof(mode)),
                          "cannot set IP_MTU_DISCOVER"));
  return descriptor;
}

}  // namespace

absl::StatusOr<PingSocket> PingSocket::Open(const Gateway& destination, uint64_t token) {
  ASSIGN_OR_RETURN(os::FileDescriptor descriptor, CreateSocket(destination));
  return PingSocket(std::move(descriptor), destination, token);
}

// A connected socket queues no other sender's ICMP messages.
int PingSocket::Connect() const {
  if (IsIpv4(destination_)) {
    return ConnectSocket(socket_.Get(), ToSocketAddress({std::get<Ipv4Address>(destination_)}));
  }
  const auto& [bytes, interface_index] = std::get<Ipv6Gateway>(destination_);
  sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_scope_id = interface_index};
  std::ranges::copy(bytes, std::begin(address.sin6_addr.s6_addr));
  return ConnectSocket(socket_.Get(), address);
}

absl::Status PingSocket::SendRequests(size_t min_packet_size, int count) {
  const size_t header_size = IsIpv4(destination_) ? packet::ipv4::kMinHeaderSize : sizeof(ip6_hdr);
  std::vector<uint8_t> message(std::max(min_packet_size, header_size + kMessageSize) - header_size);
  message[0] = IsIpv4(destination_) ? icmp::kEchoRequest : ICMP6_ECHO_REQUEST;
  StoreUnaligned(&message[icmp::kHeaderSize], token_);
  const std::string name = FormatGateway(destination_);
  int64_t result = Connect();
  for (int index = 0; index < count && result >= 0; ++index) {
    Store32(&message[icmp::kIdentifierOffset], token_ << 16 | ++sequence_);
    // The kernel replaces the checksum of an ICMPv6 message.
    Store16(&message[icmp::kChecksumOffset], 0);
    Store16(&message[icmp::kChecksumOffset], packet::ComputeChecksum(message));
    result = send(socket_.Get(), message.data(), message.size(), 0);
  }
  return os::CheckSystemCall(result, "cannot send an ICMP echo request to {}", name);
}

int PingSocket::ReadReplies(int request_count) {
  int reply_count = 0;
  for (int count = 0; count < kMaxReadCount; ++count) {
    std::array<uint8_t, packet::ipv4::kMaxHeaderSize + kMessageSize> bytes{};
    // Any other error reports an ICMP error about an earlier request.
    if (recv(socket_.Get(), bytes.data(), bytes.size(), 0) < 0 && errno == EAGAIN) break;
    // An ICMPv6 socket receives no IP header.
    const bool is_ipv4 = IsIpv4(destination_);
    const uint8_t* message =
        bytes.data() + (is_ipv4 ? packet::ipv4::GetHeaderSize(bytes.data()) : 0);
    reply_count += message[0] == (is_ipv4 ? icmp::kEchoReply : ICMP6_ECHO_REPLY) &&
                   LoadUnaligned<uint64_t>(message + icmp::kHeaderSize) == token_ &&
                   static_cast<uint16_t>(sequence_ - Load32(message + icmp::kIdentifierOffset)) <
                       request_count;
  }
  if (reply_count > 0) return reply_count;
  // A socket keeps its first source address, even after the machine has lost that. Replacing it
  // while it is empty discards no late reply.
  if (auto socket = CreateSocket(destination_); socket.ok()) socket_ = *std::move(socket);
  Connect();  // Otherwise a reflection could count as a reply. SendRequests() reports a failure.
  return 0;
}

}  // namespace shardnat::io
