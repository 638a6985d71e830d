#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "io/packet_device.h"
#include "os/file_descriptor.h"
#include "packet/coalescer.h"
#include "packet/segmenter.h"

namespace shardnat::io {

enum class TunCounter : uint8_t {
  kWriteFailed,     // The device is down, or the kernel refused the packet.
  kInvalidOffload,  // A packet that cannot be segmented as it requests.
  kCount,
};
std::string_view GetName(TunCounter counter);

// One queue of a TUN device. It exchanges up to 64 KB of a stream with the kernel in one system
// call, and segments or coalesces it, unless its user handles large packets.
class TunDevice final : public PacketDevice {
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

  int GetDescriptor() const override { return descriptor_.Get(); }
  absl::StatusOr<PacketBatch> ReadPackets() override;
  void SetLargePacketHandler(const LargePacketHandler& handler) override {
    large_packet_handler_ = handler;
  }
  void WritePacket(Bytes packet) override;
  bool AcceptsLargePackets() const override { return true; }
  void WriteLargePacket(MutableBytes packet, uint16_t segment_size) override;
  void FlushPackets() override;
  void SetOutputQueue(OutputQueue& queue) override { output_queue_ = &queue; }
  void AddDropCounters(CounterMap& total) const override { counters_.AddTo(total); }

 private:
  // Returns false if `message`, a virtio header and a packet, is invalid.
  bool HandleMessage(Bytes message, packet::Segmenter& batch) const;
  void WriteOrDefer(Bytes packet, const packet::Offload& offload);
  void WriteToKernel(Bytes packet, const packet::Offload& offload);

  os::FileDescriptor descriptor_;
  packet::Coalescer coalescer_;
  LargePacketHandler large_packet_handler_;
  OutputQueue* output_queue_ = nullptr;
  Counters<TunCounter> counters_;
};

}  // namespace shardnat::io
