#pragma once

#include <xdp/xsk.h>

#include <array>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/bytes.h"

namespace shardnat::bench {

// An AF_XDP socket that only transmits. Not thread-safe.
class FrameSender {
 public:
  static absl::StatusOr<std::unique_ptr<FrameSender>> Open(const std::string& interface_name);
  FrameSender(const FrameSender&) = delete;
  FrameSender& operator=(const FrameSender&) = delete;
  ~FrameSender();

  // Queues an Ethernet frame, which the caller must fill before the next call.
  MutableBytes AppendFrame(size_t size);
  // Returns when the interface has taken every queued frame.
  void FlushFrames();

 private:
  static constexpr uint32_t kFrameCount = 32;  // What one system call transmits at most.
  static constexpr uint32_t kFrameSize = 2048;
  static constexpr size_t kPageSize = 4096;

  FrameSender() = default;

  alignas(kPageSize) std::array<std::array<uint8_t, kFrameSize>, kFrameCount> frames_{};
  xsk_umem* memory_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};
  uint32_t queued_count_ = 0;
};

}  // namespace shardnat::bench
