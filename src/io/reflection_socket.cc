#include "io/reflection_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/status.h"
#include "io/socket_address.h"
#include "io/udp_socket.h"
#include "os/system_error.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::io {
namespace {

constexpr size_t kSequenceOffset = packet::ipv4::kMinHeaderSize + packet::icmp::kIdentifierOffset;
constexpr size_t kTokenOffset = packet::ipv4::kMinHeaderSize + packet::icmp::kHeaderSize;
constexpr size_t kMinReflectionSize = kTokenOffset + sizeof(uint64_t);
constexpr int kMaxReflectionReadCount = 1024;

}  // namespace

absl::StatusOr<ReflectionSocket> ReflectionSocket::Open(Ipv4Address gateway, Ipv4Address source,
                                                        uint64_t token) {
  ReflectionSocket result;
  result.gateway_ = gateway;
  result.source_ = source;
  result.token_ = token;
  ASSIGN_OR_RETURN(result.own_address_, FindSourceAddress({gateway, 1}));
  result.socket_ =
      os::FileDescriptor(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP));
  const int is_enabled = 1;
  RETURN_IF_ERROR(os::CheckSystemCall(
      setsockopt(result.socket_.Get(), SOL_IP, IP_HDRINCL, &is_enabled, sizeof(is_enabled)),
      "cannot create an ICMP socket, which needs CAP_NET_RAW"));
  return result;
}

void ReflectionSocket::SendPacket(size_t min_packet_size) {
  std::vector<uint8_t> bytes(std::max(min_packet_size, kMinReflectionSize));
  packet::ipv4::WriteHeader(bytes, packet::Protocol::kIcmp, source_, own_address_);
  bytes[packet::ipv4::kMinHeaderSize] = packet::icmp::kEchoReply;
  Store32(&bytes[kSequenceOffset], ++sequence_);
  StoreUnaligned(&bytes[kTokenOffset], token_);
  packet::StoreTransportChecksum(bytes);
  // With IP_HDRINCL, this address is the next hop, whatever the header's destination.
  const sockaddr_in next_hop = ToSocketAddress({gateway_});
  sendto(socket_.Get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&next_hop),
         sizeof(next_hop));
}

int ReflectionSocket::ReadReflections(int packet_count) {
  int returned_count = 0;
  for (int count = 0; count < kMaxReflectionReadCount; ++count) {
    std::array<uint8_t, kMinReflectionSize> bytes{};
    if (recv(socket_.Get(), bytes.data(), bytes.size(), 0) < 0 && errno == EAGAIN) break;
    returned_count += packet::ipv4::GetSourceAddress(bytes) == source_ &&
                      LoadUnaligned<uint64_t>(&bytes[kTokenOffset]) == token_ &&
                      std::cmp_less(sequence_ - Load32(&bytes[kSequenceOffset]), packet_count);
  }
  return returned_count;
}

}  // namespace shardnat::io
