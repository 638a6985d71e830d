#include "io/xdp_sender.h"

#include <net/if.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"
#include "os/system_error.h"

namespace shardnat::io {

class XdpSender::Socket {
 public:
  Socket() = default;
  ~Socket() {
    xsk_socket__delete(socket_);
    xsk_umem__delete(memory_);
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  absl::Status Bind(uint32_t interface_index, uint32_t queue_index) {
    interface_index_ = interface_index;
    for (uint32_t index = 0; index < kBufferCount; ++index) free_buffers_.push_back(index);
    // The kernel publishes its position in a ring lazily, so the rings have spare room.
    const xsk_umem_config memory_config{
        .fill_size = 1, .comp_size = 2 * kBufferCount, .frame_size = kBufferSize};
    // Zero-copy mode would take over the receive queue too.
    xsk_socket_config config{.tx_size = 2 * kMaxBatchSize, .bind_flags = XDP_COPY};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    std::array<char, IF_NAMESIZE> name{};
    int result = if_indextoname(interface_index, name.data()) != nullptr ? 0 : -errno;
    if (result == 0) {
      result = xsk_umem__create(&memory_, buffers_.data(), sizeof(buffers_), &fill_ring_,
                                &completion_ring_, &memory_config);
    }
    if (result == 0) {
      result = xsk_socket__create(&socket_, name.data(), queue_index, memory_, nullptr,
                                  &transmit_ring_, &config);
    }
    errno = -result;
    if (result == 0) {
      constexpr int kSendBufferBytes =
          2 * sizeof(buffers_);  // The kernel charges more than a frame.
      result = setsockopt(xsk_socket__fd(socket_), SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes,
                          sizeof(kSendBufferBytes));
    }
    return os::CheckSystemCall(result, "cannot open an AF_XDP socket on queue {} of {}",
                               queue_index, name.data());
  }

  uint32_t interface_index() const { return interface_index_; }

  bool TryQueueFrames(std::span<const Bytes> frames) {
    ReclaimBuffers();
    uint32_t position = 0;
    if (frames.size() > free_buffers_.size() ||
        std::ranges::any_of(frames, [](Bytes frame) { return frame.size() > kBufferSize; }) ||
        xsk_ring_prod__reserve(&transmit_ring_, frames.size(), &position) == 0) {
      return false;
    }
    for (const Bytes frame : frames) {
      const uint32_t index = free_buffers_.back();
      free_buffers_.pop_back();
      std::copy(frame.begin(), frame.end(), buffers_[index].data());
      *xsk_ring_prod__tx_desc(&transmit_ring_, position++) = {uint64_t{index} * kBufferSize,
                                                              static_cast<uint32_t>(frame.size())};
    }
    xsk_ring_prod__submit(&transmit_ring_, frames.size());
    return true;
  }

  // Returns false if frames remain, which another call would send too late.
  bool SendQueuedFrames(uint64_t& drop_count) {
    // EBUSY means that the device has dropped one frame.
    for (size_t count = 0; count <= kMaxBatchSize; ++count, ++drop_count) {
      if (send(xsk_socket__fd(socket_), nullptr, 0, MSG_DONTWAIT) >= 0 || errno != EBUSY) break;
    }
    const uint32_t unsent_count =
        transmit_ring_.size - xsk_prod_nb_free(&transmit_ring_, transmit_ring_.size);
    drop_count += unsent_count;
    return unsent_count == 0;
  }

 private:
  static constexpr uint32_t kBufferCount = 256;
  static constexpr uint32_t kBufferSize = 2048;
  static constexpr size_t kPageSize = 4096;

  void ReclaimBuffers() {
    uint32_t position = 0;
    const uint32_t count = xsk_ring_cons__peek(&completion_ring_, kBufferCount, &position);
    for (uint32_t offset = 0; offset < count; ++offset) {
      free_buffers_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, position + offset) /
                              kBufferSize);
    }
    xsk_ring_cons__release(&completion_ring_, count);
  }

  alignas(kPageSize) std::array<std::array<uint8_t, kBufferSize>, kBufferCount> buffers_;
  std::vector<uint32_t> free_buffers_;
  uint32_t interface_index_ = 0;
  xsk_umem* memory_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};
};

XdpSender::XdpSender(uint32_t queue_index) : queue_index_(queue_index) {}

XdpSender::~XdpSender() = default;

absl::Status XdpSender::Refresh(Time now, uint32_t interface_index) {
  constexpr Duration kRetryInterval = 10s;
  interface_index_ = interface_index;
  if (is_ready_) return open_status_;
  // The kernel frees the queue a little after its socket.
  if (std::exchange(socket_, nullptr) != nullptr || now < retry_time_) return open_status_;
  auto socket = std::make_unique<Socket>();
  open_status_ = socket->Bind(interface_index, queue_index_);
  if (open_status_.ok()) {
    socket_ = std::move(socket);
    is_ready_ = true;
  } else {
    retry_time_ = now + kRetryInterval;
  }
  return open_status_;
}

bool XdpSender::TrySendFrames(uint32_t interface_index, std::span<const Bytes> frames) {
  SHARDNAT_CHECK(!frames.empty() && frames.size() <= kMaxBatchSize);
  if (!is_ready_) return false;
  if (socket_->interface_index() != interface_index_) {
    is_ready_ = false;
    return false;
  }
  if (socket_->interface_index() != interface_index || !socket_->TryQueueFrames(frames)) {
    return false;
  }
  if (!socket_->SendQueuedFrames(drop_count_)) is_ready_ = false;
  return true;
}

}  // namespace shardnat::io
