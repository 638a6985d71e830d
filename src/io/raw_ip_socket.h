#pragma once

#include "absl/status/statusor.h"
#include "base/packet_sink.h"
#include "io/batched_socket.h"

namespace shardnat::io {

// Sends whole IPv4 packets, with any source address, as the machine's routes direct them.
class RawIpSocket final : public PacketSink {
 public:
  // Needs CAP_NET_RAW. See BatchedSocket for `max_packet_age`.
  static absl::StatusOr<RawIpSocket> Open(int buffer_bytes, Duration max_packet_age);

  // `packet` has at least an IPv4 header.
  void WritePacket(Bytes packet) override;
  void FlushPackets() { socket_.FlushMessages(); }
  void AddDropCounters(CounterMap& total) const { socket_.AddDropCounters(total); }

 private:
  explicit RawIpSocket(BatchedSocket socket) : socket_(std::move(socket)) {}

  BatchedSocket socket_;
};

}  // namespace shardnat::io
