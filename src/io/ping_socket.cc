#include "io/ping_socket.h"

#include <sys/socket.h>

#include <array>

#include "io/socket_address.h"
#include "os/system_error.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::io {
namespace {

namespace icmp = packet::icmp;

constexpr size_t kMessageSize = icmp::kHeaderSize + sizeof(uint64_t);
constexpr int kMaxReadCount = 1024;

}  // namespace

absl::StatusOr<PingSocket> PingSocket::Open(uint64_t token) {
  os::FileDescriptor descriptor(
      socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP));
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor.Get(),
                                      "cannot create an ICMP socket, which needs CAP_NET_RAW"));
  return PingSocket(std::move(descriptor), token);
}

absl::Status PingSocket::SendRequest(Ipv4Address destination) {
  std::array<uint8_t, kMessageSize> message{icmp::kEchoRequest};
  Store32(&message[icmp::kIdentifierOffset], token_ << 16 | ++sequence_);
  StoreUnaligned(&message[icmp::kHeaderSize], token_);
  Store16(&message[icmp::kChecksumOffset], packet::ComputeChecksum(message));
  // A connected socket queues no other sender's ICMP messages.
  const sockaddr_in address = ToSocketAddress({destination});
  const std::string name = ToString(destination);
  int64_t result =
      connect(socket_.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  if (result == 0) result = send(socket_.Get(), message.data(), message.size(), 0);
  return os::CheckSystemCall(result, "cannot send an ICMP echo request to {}", name);
}

bool PingSocket::ReadReplies(int request_count) {
  bool has_reply = false;
  for (int count = 0; count < kMaxReadCount; ++count) {
    std::array<uint8_t, packet::ipv4::kMaxHeaderSize + kMessageSize> bytes{};
    // Any other error reports an ICMP error about an earlier request.
    if (recv(socket_.Get(), bytes.data(), bytes.size(), 0) < 0 && errno == EAGAIN) break;
    const uint8_t* message = bytes.data() + packet::ipv4::GetHeaderSize(bytes.data());
    has_reply |= message[0] == icmp::kEchoReply &&
                 LoadUnaligned<uint64_t>(message + icmp::kHeaderSize) == token_ &&
                 static_cast<uint16_t>(sequence_ - Load32(message + icmp::kIdentifierOffset)) <
                     request_count;
  }
  return has_reply;
}

}  // namespace shardnat::io
