#include "load/driver/frame_injector.h"

#include <linux/if_ether.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/status.h"
#include "load/traffic/packet_codec.h"
#include "os/network_namespace.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::load {
namespace {

using DatagramHeaders = std::array<uint8_t, GetHeaderSize(/*is_udp=*/true)>;

// The IPv4 and UDP headers, with no UDP checksum.
DatagramHeaders BuildHeaders(Endpoint source, Endpoint destination, size_t payload_size) {
  namespace ipv4 = packet::ipv4;
  DatagramHeaders headers{ipv4::kVersionWithoutOptions};
  Store16(&headers[ipv4::kLengthOffset], headers.size() + payload_size);
  headers[ipv4::kTtlOffset] = ipv4::kDefaultTtl;
  headers[ipv4::kProtocolOffset] = IPPROTO_UDP;
  Store32(&headers[ipv4::kSourceOffset], source.address.value);
  Store32(&headers[ipv4::kDestinationOffset], destination.address.value);
  UpdateIpChecksum(headers);
  uint8_t* udp_header = &headers[kIpHeaderSize];
  Store16(udp_header + packet::kSourcePortOffset, source.port);
  Store16(udp_header + packet::kDestinationPortOffset, destination.port);
  Store16(udp_header + packet::udp::kLengthOffset, kUdpHeaderSize + payload_size);
  return headers;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FrameInjector>> FrameInjector::Open(const LocalUnderlay& underlay) {
  std::unique_ptr<FrameInjector> injector(new FrameInjector(underlay));
  RETURN_IF_ERROR(os::RunInNetworkNamespace(underlay.switch_namespace, [&] {
    injector->socket_ = os::FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
    return os::CheckSystemCall(injector->socket_.Get(), "cannot open a packet socket");
  }));
  // This CPU empties its ring after each frame, so no queue is needed.
  const int is_enabled = 1;
  RETURN_IF_ERROR(
      os::CheckSystemCall(setsockopt(injector->socket_.Get(), SOL_PACKET, PACKET_QDISC_BYPASS,
                                     &is_enabled, sizeof(is_enabled)),
                          "cannot set PACKET_QDISC_BYPASS"));
  return injector;
}

bool FrameInjector::TryAddDatagrams(Endpoint source, const DatagramTrain& train) {
  const auto router =
      std::ranges::find(underlay_.routers, train.destination.address, &RouterPort::address);
  if (router == underlay_.routers.end()) return false;
  for (Bytes remaining = train.bytes; !remaining.empty();) {
    const size_t size = std::min<size_t>(train.segment_size, remaining.size());
    AddRouterFrame(*router, BuildHeaders(source, train.destination, size), remaining.first(size));
    remaining = remaining.subspan(size);
  }
  return true;
}

void FrameInjector::AddPacket(const RouterPort& router, Bytes packet) {
  AddRouterFrame(router, {}, packet);
}

void FrameInjector::AddRouterFrame(const RouterPort& router, Bytes headers, Bytes body) {
  constexpr std::array<uint8_t, 2> kEtherType = {ETH_P_IP >> 8, ETH_P_IP & 0xff};
  AddFrame(router.interface_index,
           {router.mac_address, underlay_.host_mac_address, kEtherType, headers, body});
}

void FrameInjector::AddFrame(uint32_t interface_index, std::initializer_list<Bytes> pieces) {
  Frame& frame = frames_[frame_count_++];
  frame.port = {.sll_family = AF_PACKET,
                .sll_protocol = htons(ETH_P_IP),
                .sll_ifindex = static_cast<int>(interface_index)};
  frame.bytes.clear();
  for (const Bytes piece : pieces)
    frame.bytes.insert(frame.bytes.end(), piece.begin(), piece.end());
  if (frame_count_ == kBatchSize) FlushFrames();
}

void FrameInjector::FlushFrames() {
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  const size_t count = std::exchange(frame_count_, 0);
  for (size_t index = 0; index < count; ++index) {
    Frame& frame = frames_[index];
    vectors[index] = {frame.bytes.data(), frame.bytes.size()};
    messages[index] = {{.msg_name = &frame.port,
                        .msg_namelen = sizeof(frame.port),
                        .msg_iov = &vectors[index],
                        .msg_iovlen = 1}};
  }
  for (size_t index = 0; index < count;) {
    const int sent_count = sendmmsg(socket_.Get(), &messages[index], count - index, 0);
    drop_count_ += sent_count <= 0;
    index += std::max(sent_count, 1);
  }
}

}  // namespace shardnat::load
