#include "io/raw_ip_socket.h"

#include <sys/socket.h>

#include "io/socket_address.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::io {

absl::StatusOr<RawIpSocket> RawIpSocket::Open(int buffer_bytes, Duration max_packet_age) {
  os::FileDescriptor descriptor(
      socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor.Get(),
                                      "cannot create a raw IP socket, which needs CAP_NET_RAW"));
  RETURN_IF_ERROR(os::CheckSystemCall(
      setsockopt(descriptor.Get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(buffer_bytes)),
      "cannot set the raw IP socket's buffer to {} bytes, which needs CAP_NET_ADMIN",
      buffer_bytes));
  // Otherwise a drop in the qdisc is reported as success.
  const int is_enabled = 1;
  RETURN_IF_ERROR(os::CheckSystemCall(
      setsockopt(descriptor.Get(), SOL_IP, IP_RECVERR, &is_enabled, sizeof(is_enabled)),
      "cannot enable IP_RECVERR on the raw IP socket"));
  return RawIpSocket(BatchedSocket(std::move(descriptor), max_packet_age));
}

void RawIpSocket::WritePacket(Bytes packet) {
  socket_.WriteMessage({ToSocketAddress({packet::ipv4::GetDestinationAddress(packet)})}, {},
                       packet);
}

}  // namespace shardnat::io
