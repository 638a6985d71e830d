#pragma once

#include <functional>
#include <span>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "base/packet_sink.h"
#include "io/output_queue.h"
#include "packet/large_packet.h"

namespace shardnat::io {

// How much a worker reads from a device or an edge socket before it flushes its output. With much
// more, a TCP window travels as one batch, and the nodes of its path work in turn.
inline constexpr size_t kEdgeReadByteLimit = 512 << 10;

struct PacketBatch {
  std::span<const Bytes> packets;
  InputState input_state = InputState::kDrained;
};

// One queue of a device that carries plain IPv4 packets. Not thread-safe.
class PacketDevice : public PacketSink {
 public:
  // Consumes the packets that were read before `packet`. Returns whether it has consumed `packet`
  // too; otherwise its segments join the batch.
  using LargePacketHandler = std::function<bool(std::span<const Bytes> earlier_packets,
                                                const packet::LargePacket& packet)>;

  // Readable while packets are waiting.
  virtual int GetDescriptor() const = 0;
  // Reads a bounded batch without blocking. It is valid until the thread's next read from any
  // device. An error is permanent, such as the deletion of the device.
  virtual absl::StatusOr<PacketBatch> ReadPackets() = 0;
  // A device with segmentation offloads calls `handler` from within ReadPackets().
  virtual void SetLargePacketHandler(const LargePacketHandler& /*handler*/) {}
  // Writes what WritePacket() has queued.
  virtual void FlushPackets() = 0;
  // A device whose writes are system calls passes them through `queue` from now on.
  virtual void SetOutputQueue(OutputQueue& /*queue*/) {}
  virtual void AddDropCounters(CounterMap& total) const = 0;
};

}  // namespace shardnat::io
