#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "base/packet_sink.h"
#include "os/file_descriptor.h"
#include "packet/coalescer.h"
#include "packet/large_packet.h"
#include "packet/segmenter.h"

namespace shardnat::io {

enum class TunCounter : uint8_t {
  kWriteFailed,     // The device is down, or the kernel refused the packet.
  kInvalidOffload,  // A packet that cannot be segmented as it requests.
  kCount,
};
std::string_view GetName(TunCounter counter);

// How much a worker reads from a device or its socket before it flushes its output. With much
// more, a TCP window travels as one batch, and the nodes of its path work in turn.
inline constexpr size_t kReadByteLimit = 512 << 10;

struct PacketBatch {
  std::span<const Bytes> packets;
  InputState input_state = InputState::kDrained;
};

// One queue of a TUN device. It exchanges up to 64 KB of a stream with the kernel in one system
// call, and segments or coalesces it.
class TunDevice final : public PacketSink {
 public:
  enum class QueueMode : uint8_t { kSingle, kMultiple };

  // Opens a queue of the device `name` in the current network namespace, and creates the device if
  // it is missing. `queue_mode` must match that of an existing device.
  static absl::StatusOr<std::unique_ptr<TunDevice>> Open(const std::string& name,
                                                         QueueMode queue_mode);

  explicit TunDevice(os::FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  // A device that is not persistent disappears, with its routes, when its last queue is closed.
  bool IsPersistent() const;
  absl::Status MakePersistent();

  // Readable while packets are waiting.
  int GetDescriptor() const { return descriptor_.Get(); }
  // Reads a bounded batch without blocking. It is valid until the thread's next read from any
  // device. An error is permanent, such as the deletion of the device.
  absl::StatusOr<PacketBatch> ReadPackets();

  void WritePacket(Bytes packet) override;
  // Writes what WritePacket() has queued.
  void FlushPackets();
  void AddDropCounters(CounterMap& total) const { counters_.AddTo(total); }

 private:
  // Returns false if `message`, a virtio header and a packet, is invalid.
  bool HandleMessage(MutableBytes message, packet::Segmenter& batch);
  void WriteToKernel(Bytes packet, const packet::Offload& offload);

  os::FileDescriptor descriptor_;
  packet::Coalescer coalescer_;
  int64_t packet_credit_ = 0;  // Negative while earlier reads exceed the budget.
  Counters<TunCounter> counters_;
};

}  // namespace shardnat::io
