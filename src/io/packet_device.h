#pragma once

#include <span>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "base/packet_sink.h"

namespace shardnat::io {

struct PacketBatch {
  std::span<const Bytes> packets;
  InputState input_state = InputState::kDrained;
};

// One queue of a device that carries plain IPv4 packets. Not thread-safe.
class PacketDevice : public PacketSink {
 public:
  // Readable while packets are waiting.
  virtual int GetDescriptor() const = 0;
  // Reads a bounded batch without blocking. It is valid until the thread's next read from any
  // device. An error is permanent, such as the deletion of the device.
  virtual absl::StatusOr<PacketBatch> ReadPackets() = 0;
  // Writes what WritePacket() has queued.
  virtual void FlushPackets() = 0;
  virtual void AddDropCounters(CounterMap& total) const = 0;
};

}  // namespace shardnat::io
