#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/packet_sink.h"
#include "base/time.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Sends whole IPv4 packets, with any source address, as the machine's routes direct them.
class RawIpSocket final : public PacketSink {
 public:
  // Needs CAP_NET_RAW. A packet is dropped if its flush comes `max_packet_age` after its write, as
  // in a pause of the process.
  static absl::StatusOr<RawIpSocket> Open(int buffer_bytes, Duration max_packet_age);

  // `packet` has at least an IPv4 header.
  void WritePacket(Bytes packet) override;
  void FlushPackets();
  void AddDropCounters(CounterMap& total) const;

 private:
  RawIpSocket(os::FileDescriptor socket, Duration max_packet_age)
      : socket_(std::move(socket)), max_packet_age_(max_packet_age) {}

  os::FileDescriptor socket_;
  Duration max_packet_age_;
  std::vector<uint8_t> bytes_;
  std::vector<size_t> sizes_;
  std::vector<Time> write_times_;
  uint64_t drop_count_ = 0;
  uint64_t stale_count_ = 0;
};

}  // namespace shardnat::io
