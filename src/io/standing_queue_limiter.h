#pragma once

#include "io/udp_socket.h"

namespace shardnat::io {

// Shrinks a socket's receive buffer while its reader is persistently overloaded. The full buffer
// absorbs a stall without loss. But if it stays full, it delays every TCP segment beyond the
// retransmission timeout, and the retransmissions then sustain the overload. See
// journal/rolling-restart.md.
class StandingQueueLimiter {
 public:
  static constexpr int kLimitedBufferBytes = 4 << 20;

  // `socket` must outlive the limiter.
  explicit StandingQueueLimiter(const UdpSocket& socket)
      : socket_(socket), full_buffer_bytes_(socket.GetBufferBytes()) {}

  // The reader calls it in each iteration.
  void RecordPoll(Time now, InputState input_state);
  // Whether a lasting backlog has filled a quarter of the buffer.
  bool IsQueueLong(Time now) const;

 private:
  const UdpSocket& socket_;
  const int full_buffer_bytes_;
  Time backlogged_since_ = kNever;
  Time limit_end_ = Time::min();
  bool is_limited_ = false;
};

}  // namespace shardnat::io
