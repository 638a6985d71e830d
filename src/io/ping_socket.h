#pragma once

#include <cstdint>
#include <utility>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Sends ICMP echo requests and recognizes their replies. It never blocks.
class PingSocket {
 public:
  // `token` is the requests' payload. Needs CAP_NET_RAW.
  static absl::StatusOr<PingSocket> Open(uint64_t token);

  absl::Status SendRequest(Ipv4Address destination);
  // Empties the socket, and returns whether it had a reply to one of the last `request_count`
  // requests.
  bool ReadReplies(int request_count);

 private:
  PingSocket(os::FileDescriptor socket, uint64_t token)
      : socket_(std::move(socket)), token_(token) {}

  os::FileDescriptor socket_;
  uint64_t token_;
  uint16_t sequence_ = 0;
};

}  // namespace shardnat::io
