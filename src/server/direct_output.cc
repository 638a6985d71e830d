#include "server/direct_output.h"

#include <linux/if_ether.h>

#include "base/status.h"
#include "os/system_error.h"
#include "packet/udp_headers.h"
#include "tunnel/datagram.h"

namespace shardnat::server {
namespace {

namespace ipv4 = packet::ipv4;

constexpr size_t kUdpHeadersSize = ipv4::kMinHeaderSize + packet::udp::kHeaderSize;
constexpr size_t kVlanTagSize = 4;

bool IsMessageToHost(Bytes datagram) {
  const auto header = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  return header && header->type == tunnel::Type::kShardMessage;
}

}  // namespace

absl::StatusOr<DirectOutput> DirectOutput::Open(const bpf::NextHopTable& next_hops, Endpoint source,
                                                int worker_index, int buffer_bytes,
                                                Duration max_packet_age) {
  ASSIGN_OR_RETURN(io::RawIpSocket routed_socket,
                   io::RawIpSocket::Open(buffer_bytes, max_packet_age));
  // Protocol 0 receives nothing.
  os::FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  RETURN_IF_ERROR(os::CheckSystemCall(
      descriptor.Get(), "cannot create a packet socket, which needs CAP_NET_RAW and AF_PACKET"));
  RETURN_IF_ERROR(os::CheckSystemCall(
      setsockopt(descriptor.Get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(buffer_bytes)),
      "cannot set the packet socket's buffer to {} bytes", buffer_bytes));
  auto xdp_sender = std::make_unique<io::XdpSender>(/*queue_index=*/worker_index);
  io::BatchedSocket frame_socket(std::move(descriptor), max_packet_age, xdp_sender.get());
  return DirectOutput(next_hops, source, std::move(routed_socket), std::move(xdp_sender),
                      std::move(frame_socket));
}

absl::Status DirectOutput::RefreshXdpSocket(Time now) {
  const auto next_hops = table_.GetSnapshot();
  const auto entry = next_hops->entries.find(bpf::kInternetDestination);
  if (entry == next_hops->entries.end()) return absl::OkStatus();
  return xdp_sender_->Refresh(now, entry->second.interface_index);
}

const bpf::NextHop* DirectOutput::FindNextHop(Ipv4Address destination) const {
  const auto entry = next_hops_->entries.find(destination);
  return entry != next_hops_->entries.end() ? &entry->second : nullptr;
}

void DirectOutput::WritePacket(Bytes packet) {
  // A packet from the shard's own address is a delivery that the program could not send.
  const bool is_delivery = ipv4::GetSourceAddress(packet) == source_.address;
  if (is_delivery || internet_hop_ == nullptr) return routed_socket_.WritePacket(packet);
  WriteFrame(*internet_hop_, {}, packet);
}

bool DirectOutput::TryWriteTrain(const DatagramTrain& train) {
  if (!IsMessageToHost(train.bytes)) return false;
  const bpf::NextHop* next_hop = FindNextHop(train.destination.address);
  if (next_hop == nullptr) return false;
  for (Bytes rest = train.bytes; !rest.empty();) {
    const Bytes datagram = rest.first(std::min<size_t>(train.segment_size, rest.size()));
    rest = rest.subspan(datagram.size());
    std::array<uint8_t, kUdpHeadersSize> headers;
    packet::WriteUdpHeaders(headers.data(), source_, train.destination, datagram.size());
    WriteFrame(*next_hop, headers, datagram);
  }
  return true;
}

void DirectOutput::WriteFrame(const bpf::NextHop& next_hop, Bytes header, Bytes body) {
  std::array<uint8_t, ETH_HLEN + kVlanTagSize + kUdpHeadersSize> buffer;
  StoreUnaligned(buffer.data(), std::array{next_hop.destination_mac, next_hop.source_mac});
  uint8_t* end = &buffer[size_t{2} * ETH_ALEN];
  if (next_hop.vlan_id != 0) {
    Store32(end, uint32_t{ETH_P_8021Q} << 16 | next_hop.vlan_id);
    end += kVlanTagSize;
  }
  Store16(end, ETH_P_IP);
  end = std::copy(header.begin(), header.end(), end + sizeof(uint16_t));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(next_hop.vlan_id != 0 ? ETH_P_8021Q : ETH_P_IP),
                            .sll_ifindex = static_cast<int>(next_hop.interface_index)};
  frame_socket_.WriteMessage({.link = address}, {buffer.data(), end}, body);
}

void DirectOutput::FlushPackets() {
  routed_socket_.FlushPackets();
  frame_socket_.FlushMessages();
  if (!next_hops_->is_outdated) return;
  next_hops_ = table_.GetSnapshot();
  internet_hop_ = FindNextHop(bpf::kInternetDestination);
}

void DirectOutput::AddDropCounters(CounterMap& total) const {
  routed_socket_.AddDropCounters(total);
  frame_socket_.AddDropCounters(total);
}

}  // namespace shardnat::server
