#include "xdp/port.h"

#include <linux/if_ether.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/ids.h"
#include "os/polling.h"
#include "os/system_error.h"
#include "packet/headers.h"

namespace shardnat::xdp {
namespace {

using os::CheckSystemCall;

constexpr size_t kFrameSize = 2048;
constexpr uint32_t kReceiveFrameCount = 1024;
constexpr uint32_t kTransmitFrameCount = 2048;
constexpr size_t kMemorySize = (kReceiveFrameCount + kTransmitFrameCount) * kFrameSize;
constexpr uint32_t kMaxReadCount = 256;
// In copy mode, packets in flight count against the socket's send buffer.
constexpr int kSendBufferBytes = kTransmitFrameCount * kFrameSize;
// In copy mode one system call sends at most this many frames.
constexpr uint32_t kFramesPerSend = 32;
// The kernel releases a queue asynchronously after its previous socket was closed.
constexpr Duration kBindTimeout = 2s;
constexpr Duration kBindRetryInterval = 10ms;

// libxdp returns a negated errno.
int ToSystemCallResult(int result) {
  errno = -result;
  return result;
}

}  // namespace

std::string_view GetName(PortCounter counter) {
  constexpr std::array kNames = {"xdp_transmit_ring_full", "xdp_transmit_failed",
                                 "xdp_malformed_packet"};
  static_assert(kNames.size() == ToNumber(PortCounter::kCount));
  return kNames[ToNumber(counter)];
}

absl::StatusOr<std::unique_ptr<Port>> Port::Open(const std::string& interface, int queue_index) {
  ASSIGN_OR_RETURN(const io::NetworkInterface device, io::NetworkInterface::Open(interface));
  ASSIGN_OR_RETURN(const io::MacAddress local_address, device.GetMacAddress());
  std::unique_ptr<Port> port;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kBindTimeout, kBindRetryInterval, [&] {
    port.reset(new Port());
    return port->CreateSocket(interface, queue_index);
  }));
  port->local_address_ = local_address;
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
  const int result = xsk_socket__create(&socket_, interface.c_str(), queue_index, memory_,
                                        &receive_ring_, &transmit_ring_, &socket_config);
  if (result == -EBUSY) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "another XDP socket is bound to queue {} of {}", queue_index, interface);
  }
  RETURN_IF_ERROR(CheckSystemCall(ToSystemCallResult(result),
                                  "cannot bind an XDP socket to queue {} of {}", queue_index,
                                  interface));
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
  xsk_ring_prod__submit(&transmit_ring_, queued_count_);
  pending_count_ = std::min(pending_count_ + std::exchange(queued_count_, 0), kTransmitFrameCount);
  TransmitPendingFrames();
  ReclaimTransmitFrames();
}

// Linux 6.1 publishes its position in the ring only at the end of what it has seen there, so only
// the results of the calls show progress. What a full device refuses stays until the next flush.
void Port::TransmitPendingFrames() {
  for (uint32_t attempted_count = 0; attempted_count < pending_count_;) {
    if (send(GetDescriptor(), nullptr, 0, MSG_DONTWAIT) >= 0) {
      pending_count_ =
          std::min(pending_count_,
                   kTransmitFrameCount - xsk_prod_nb_free(&transmit_ring_, kTransmitFrameCount));
      return;
    }
    if (errno == EAGAIN) {
      attempted_count += kFramesPerSend;
    } else if (errno == EBUSY) {  // The device has dropped one frame, as it does without a carrier.
      counters_.Add(PortCounter::kTransmitFailed);
      --pending_count_;
    } else {
      return CancelPendingFrames();
    }
  }
}

// The kernel sends the ring's frames whenever the interface comes up again, when their public ports
// may belong to other flows. A frame cannot be withdrawn, so it is addressed to this interface.
void Port::CancelPendingFrames() {
  for (uint32_t age = 1; age <= pending_count_; ++age) {
    const xdp_desc& frame =
        *xsk_ring_prod__tx_desc(&transmit_ring_, transmit_ring_.cached_prod - age);
    uint8_t* const destination = frames_ + frame.addr + offsetof(ethhdr, h_dest);
    if (LoadUnaligned<io::MacAddress>(destination) == local_address_) return;
    StoreUnaligned(destination, local_address_);
    counters_.Add(PortCounter::kTransmitFailed);
  }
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
