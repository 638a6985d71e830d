#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/packet_sink.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Sends whole IPv4 packets, with any source address, as the machine's routes direct them.
class RawIpSocket final : public PacketSink {
 public:
  // Needs CAP_NET_RAW.
  static absl::StatusOr<RawIpSocket> Open(int buffer_bytes);

  // `packet` has at least an IPv4 header.
  void WritePacket(Bytes packet) override;
  void FlushPackets();
  void AddDropCounters(CounterMap& total) const { total["uplink_send_error"] += drop_count_; }

 private:
  explicit RawIpSocket(os::FileDescriptor socket) : socket_(std::move(socket)) {}

  os::FileDescriptor socket_;
  std::vector<uint8_t> bytes_;
  std::vector<size_t> sizes_;
  uint64_t drop_count_ = 0;
};

}  // namespace shardnat::io
