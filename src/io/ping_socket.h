#pragma once

#include <cstdint>
#include <utility>

#include "absl/status/statusor.h"
#include "io/route_lookup.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Sends ICMP or ICMPv6 echo requests to one destination and recognizes their replies. It never
// blocks.
class PingSocket {
 public:
  // `token` is the requests' payload. Needs CAP_NET_RAW.
  static absl::StatusOr<PingSocket> Open(const Gateway& destination, uint64_t token);

  // Pads each IP packet to `min_packet_size`. Fails if that exceeds the interface's MTU.
  absl::Status SendRequests(size_t min_packet_size, int count);
  // Empties the socket, and returns how many replies it had to the last `request_count` requests.
  int ReadReplies(int request_count);

 private:
  PingSocket(os::FileDescriptor socket, const Gateway& destination, uint64_t token)
      : socket_(std::move(socket)), destination_(destination), token_(token) {}

  int Connect() const;

  os::FileDescriptor socket_;
  Gateway destination_;
  uint64_t token_;
  uint16_t sequence_ = 0;
};

}  // namespace shardnat::io
