#include "bench/switch/frame_sender.h"

#include <sys/socket.h>

#include "base/check.h"
#include "os/system_error.h"

namespace shardnat::bench {

absl::StatusOr<std::unique_ptr<FrameSender>> FrameSender::Open(const std::string& interface_name) {
  std::unique_ptr<FrameSender> sender(new FrameSender());
  // The kernel publishes its position in a ring lazily, so the rings have spare room.
  constexpr uint32_t kRingSize = 4 * kFrameCount;
  const xsk_umem_config memory_config = {
      .fill_size = 1, .comp_size = kRingSize, .frame_size = kFrameSize};
  int result = xsk_umem__create(&sender->memory_, sender->frames_.data(), sizeof(frames_),
                                &sender->fill_ring_, &sender->completion_ring_, &memory_config);
  if (result == 0) {
    xsk_socket_config socket_config = {.tx_size = kRingSize};
    socket_config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    result = xsk_socket__create(&sender->socket_, interface_name.c_str(), /*queue_id=*/0,
                                sender->memory_, nullptr, &sender->transmit_ring_, &socket_config);
  }
  errno = -result;
  RETURN_IF_ERROR(os::CheckSystemCall(result, "cannot open an XDP socket on {}", interface_name));
  return sender;
}

FrameSender::~FrameSender() {
  xsk_socket__delete(socket_);
  xsk_umem__delete(memory_);
}

MutableBytes FrameSender::AppendFrame(size_t size) {
  if (queued_count_ == kFrameCount) FlushFrames();
  uint32_t index = 0;
  SHARDNAT_CHECK(size <= kFrameSize && xsk_ring_prod__reserve(&transmit_ring_, 1, &index) == 1);
  *xsk_ring_prod__tx_desc(&transmit_ring_, index) = {uint64_t{queued_count_} * kFrameSize,
                                                     static_cast<uint32_t>(size)};
  return std::span(frames_[queued_count_++]).first(size);
}

void FrameSender::FlushFrames() {
  xsk_ring_prod__submit(&transmit_ring_, queued_count_);
  while (queued_count_ > 0) {
    // EBUSY means that the interface has dropped a frame, which shows as loss.
    SHARDNAT_CHECK(send(xsk_socket__fd(socket_), nullptr, 0, MSG_DONTWAIT) >= 0 ||
                   errno == EAGAIN || errno == EBUSY);
    uint32_t first_index = 0;
    const uint32_t count = xsk_ring_cons__peek(&completion_ring_, kFrameCount, &first_index);
    xsk_ring_cons__release(&completion_ring_, count);
    queued_count_ -= count;
  }
}

}  // namespace shardnat::bench
