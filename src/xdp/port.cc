#include "xdp/port.h"

#include <linux/if_ether.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>

#include "base/check.h"
#include "base/ids.h"
#include "io/system_error.h"
#include "packet/headers.h"

namespace shardnat::xdp {
namespace {

using io::CheckSystemCall;

constexpr size_t kFrameSize = 2048;
constexpr uint32_t kReceiveFrameCount = 1024;
constexpr uint32_t kTransmitFrameCount = 2048;
constexpr size_t kMemorySize = (kReceiveFrameCount + kTransmitFrameCount) * kFrameSize;
constexpr uint32_t kMaxReadCount = 256;
// In copy mode, packets in flight count against the socket's send buffer.
constexpr int kSendBufferBytes = kTransmitFrameCount * kFrameSize;

// libxdp returns a negated errno.
int ToSystemCallResult(int result) {
  errno = -result;
  return result;
}

}  // namespace

std::string_view GetName(PortCounter counter) {
  constexpr std::array kNames = {"xdp_transmit_ring_full", "xdp_malformed_packet"};
  static_assert(kNames.size() == ToNumber(PortCounter::kCount));
  return kNames[ToNumber(counter)];
}

absl::StatusOr<std::unique_ptr<Port>> Port::Open(const std::string& interface, int queue_index) {
  std::unique_ptr<Port> port(new Port());
  ASSIGN_OR_RETURN(const io::NetworkInterface device, io::NetworkInterface::Open(interface));
  ASSIGN_OR_RETURN(port->local_address_, device.GetMacAddress());
  RETURN_IF_ERROR(port->CreateSocket(interface, queue_index));
  for (size_t index = 0; index < kReceiveFrameCount + kTransmitFrameCount; ++index) {
    auto& frames =
        index < kReceiveFrameCount ? port->received_frames_ : port->free_transmit_frames_;
    frames.push_back(index * kFrameSize);
  }
  port->RefillReceiveFrames();
  return port;
}

Port::~Port() {
  xsk_socket__delete(socket_);
  xsk_umem__delete(memory_);
  if (frames_ != nullptr) munmap(frames_, kMemorySize);
}

absl::Status Port::CreateSocket(const std::string& interface, int queue_index) {
  void* frames =
      mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (frames == MAP_FAILED) return CheckSystemCall(-1, "cannot map {} bytes", kMemorySize);
  frames_ = static_cast<uint8_t*>(frames);
  madvise(frames, kMemorySize, MADV_HUGEPAGE);

  // The kernel publishes its position in the fill ring lazily, so that ring has spare room.
  const xsk_umem_config memory_config = {.fill_size = 2 * kReceiveFrameCount,
                                         .comp_size = kTransmitFrameCount,
                                         .frame_size = kFrameSize};
  RETURN_IF_ERROR(CheckSystemCall(
      ToSystemCallResult(xsk_umem__create(&memory_, frames, kMemorySize, &fill_ring_,
                                          &completion_ring_, &memory_config)),
      "cannot create an XDP socket, which needs CAP_NET_RAW and CAP_IPC_LOCK"));

  xsk_socket_config socket_config = {.rx_size = kReceiveFrameCount, .tx_size = kTransmitFrameCount};
  socket_config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  RETURN_IF_ERROR(CheckSystemCall(
      ToSystemCallResult(xsk_socket__create(&socket_, interface.c_str(), queue_index, memory_,
                                            &receive_ring_, &transmit_ring_, &socket_config)),
      "cannot bind an XDP socket to queue {} of {}", queue_index, interface));
  return CheckSystemCall(setsockopt(GetDescriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes,
                                    sizeof(kSendBufferBytes)),
                         "cannot set the send buffer of an XDP socket to {} bytes",
                         kSendBufferBytes);
}

std::span<const MutableBytes> Port::ReadPackets() {
  RefillReceiveFrames();
  packets_.clear();
  uint32_t first_index = 0;
  const uint32_t count = xsk_ring_cons__peek(&receive_ring_, kMaxReadCount, &first_index);
  for (uint32_t index = 0; index < count; ++index) {
    const xdp_desc& frame = *xsk_ring_cons__rx_desc(&receive_ring_, first_index + index);
    received_frames_.push_back(frame.addr);
    uint8_t* const header = frames_ + frame.addr + ETH_HLEN;
    const size_t size = Load16(header + packet::ipv4::kLengthOffset);  // Excludes Ethernet padding.
    if (size >= packet::ipv4::kMinHeaderSize && ETH_HLEN + size <= frame.len) {
      packets_.emplace_back(header, size);
    } else {
      CountMalformedPacket();
    }
  }
  xsk_ring_cons__release(&receive_ring_, count);
  return packets_;
}

InputState Port::GetInputState() const {
  return received_frames_.size() == kMaxReadCount ? InputState::kBacklogged : InputState::kDrained;
}

MutableBytes Port::AppendPacket(size_t size) {
  if (free_transmit_frames_.empty()) FlushPackets();
  uint32_t index = 0;
  if (free_transmit_frames_.empty() || xsk_ring_prod__reserve(&transmit_ring_, 1, &index) == 0) {
    counters_.Add(PortCounter::kTransmitRingFull);
    return {};
  }
  const uint64_t offset = free_transmit_frames_.back();
  free_transmit_frames_.pop_back();
  *xsk_ring_prod__tx_desc(&transmit_ring_, index) = {offset,
                                                     static_cast<uint32_t>(ETH_HLEN + size)};
  ++queued_count_;
  uint8_t* const frame = frames_ + offset;
  StoreUnaligned(frame + offsetof(ethhdr, h_dest), *next_hop_);
  StoreUnaligned(frame + offsetof(ethhdr, h_source), local_address_);
  Store16(frame + offsetof(ethhdr, h_proto), ETH_P_IP);
  return {frame + ETH_HLEN, size};
}

void Port::FlushPackets() {
  xsk_ring_prod__submit(&transmit_ring_, std::exchange(queued_count_, 0));
  // In copy mode one call sends at most 32 packets. What a full device refuses stays in the ring
  // until the next flush.
  uint32_t free_count = xsk_prod_nb_free(&transmit_ring_, kTransmitFrameCount);
  while (free_count < kTransmitFrameCount) {
    send(GetDescriptor(), nullptr, 0, MSG_DONTWAIT);
    const uint32_t previous_count = free_count;
    free_count = xsk_prod_nb_free(&transmit_ring_, kTransmitFrameCount);
    if (free_count == previous_count) break;
  }
  ReclaimTransmitFrames();
}

void Port::AddDropCounters(CounterMap& total) const {
  counters_.AddTo(total);
  xdp_statistics statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(GetDescriptor(), SOL_XDP, XDP_STATISTICS, &statistics, &size);
  total["xdp_receive_ring_full"] += statistics.rx_dropped + statistics.rx_ring_full;
}

void Port::RefillReceiveFrames() {
  const auto count = static_cast<uint32_t>(received_frames_.size());
  uint32_t index = 0;
  SHARDNAT_CHECK(xsk_ring_prod__reserve(&fill_ring_, count, &index) == count);
  for (const uint64_t offset : received_frames_)
    *xsk_ring_prod__fill_addr(&fill_ring_, index++) = offset;
  xsk_ring_prod__submit(&fill_ring_, count);
  received_frames_.clear();
}

void Port::ReclaimTransmitFrames() {
  uint32_t first_index = 0;
  const uint32_t count = xsk_ring_cons__peek(&completion_ring_, kTransmitFrameCount, &first_index);
  for (uint32_t index = 0; index < count; ++index) {
    free_transmit_frames_.push_back(
        *xsk_ring_cons__comp_addr(&completion_ring_, first_index + index));
  }
  xsk_ring_cons__release(&completion_ring_, count);
}

}  // namespace shardnat::xdp
