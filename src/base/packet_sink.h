#pragma once

#include "base/bytes.h"

namespace shardnat {

// The output side of a device that carries plain IPv4 packets.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. The driver flushes what is queued
  // after each NodeCore::Poll().
  virtual void WritePacket(Bytes packet) = 0;
};

}  // namespace shardnat
