#include "io/raw_ip_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "io/socket_address.h"
#include "os/clock.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::io {
namespace {

constexpr size_t kBatchSize = 64;

}  // namespace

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
  return RawIpSocket(std::move(descriptor), max_packet_age);
}

void RawIpSocket::WritePacket(Bytes packet) {
  bytes_.insert(bytes_.end(), packet.begin(), packet.end());
  sizes_.push_back(packet.size());
  write_times_.push_back(os::ReadClock());
  if (sizes_.size() == kBatchSize) FlushPackets();
}

void RawIpSocket::FlushPackets() {
  std::array<sockaddr_in, kBatchSize> destinations;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  MutableBytes remaining = bytes_;
  for (size_t index = 0; index < sizes_.size(); ++index) {
    destinations[index] = ToSocketAddress({packet::ipv4::GetDestinationAddress(remaining)});
    vectors[index] = {remaining.data(), sizes_[index]};
    messages[index] = {{.msg_name = &destinations[index],
                        .msg_namelen = sizeof(sockaddr_in),
                        .msg_iov = &vectors[index],
                        .msg_iovlen = 1}};
    remaining = remaining.subspan(sizes_[index]);
  }
  const size_t stale_count =
      std::ranges::upper_bound(write_times_, os::ReadClock() - max_packet_age_) -
      write_times_.begin();
  stale_count_ += stale_count;
  for (size_t index = stale_count; index < sizes_.size();) {
    const int sent_count = sendmmsg(socket_.Get(), &messages[index], sizes_.size() - index, 0);
    drop_count_ += sent_count <= 0;
    index += std::max(sent_count, 1);
  }
  bytes_.clear();
  sizes_.clear();
  write_times_.clear();
}

void RawIpSocket::AddDropCounters(CounterMap& total) const {
  total["uplink_send_error"] += drop_count_;
  total["stale_packet"] += stale_count_;
}

}  // namespace shardnat::io
