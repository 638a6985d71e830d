#pragma once

#include <optional>

#include "base/time.h"
#include "io/ping_socket.h"
#include "io/reflection_socket.h"

namespace shardnat::server {

// The periodic probe of one gateway. It is a ping, but while the gateway also reflects every probe,
// only about one a second is. The first loss of either kind brings all pings back, so that verdicts
// rest on pings alone. See journal/limits-of-scale.md.
class GatewayProbe {
 public:
  static absl::StatusOr<GatewayProbe> Open(const io::Gateway& gateway, uint64_t token,
                                           Duration interval);

  // Without `reflection_source`, or with an IPv6 gateway, every probe is a ping.
  absl::Status SendProbe(size_t min_packet_size, std::optional<Ipv4Address> reflection_source);
  // Returns how many of the last `probe_count` probes have been answered since the last call.
  int ReadAnswers(int probe_count);

 private:
  GatewayProbe(io::PingSocket pings, const io::Gateway& gateway, uint64_t token, Duration interval)
      : pings_(std::move(pings)), gateway_(gateway), token_(token), interval_(interval) {}

  io::PingSocket pings_;
  std::optional<io::ReflectionSocket> reflections_;
  io::Gateway gateway_;
  uint64_t token_;
  Duration interval_;
  int64_t lossless_count_ = 0;  // The probes in a row that have lost neither kind.
  bool has_pinged_ = false;     // In the last probe.
};

}  // namespace shardnat::server
