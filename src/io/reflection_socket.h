#pragma once

#include <cstdint>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Sends a gateway packets that are addressed to this machine, as BFD's echo function does. A router
// forwards them in hardware, whereas it answers pings with a CPU that limits their rate. They are
// ICMP echo replies, which nothing answers. It never blocks.
class ReflectionSocket {
 public:
  // The packets have the address `source`, which is not this machine's. Needs CAP_NET_RAW.
  static absl::StatusOr<ReflectionSocket> Open(Ipv4Address gateway, Ipv4Address source,
                                               uint64_t token);

  // Pads the IP packet to `min_packet_size`. A packet that cannot be sent counts as lost.
  void SendPacket(size_t min_packet_size);
  // Empties the socket, and returns how many of the last `packet_count` packets have returned.
  int ReadReflections(int packet_count);

 private:
  ReflectionSocket() = default;

  os::FileDescriptor socket_;
  Ipv4Address gateway_;
  Ipv4Address source_;
  Ipv4Address own_address_;
  uint64_t token_ = 0;
  uint32_t sequence_ = 0;
};

}  // namespace shardnat::io
