#pragma once

#include <cstdint>

namespace shardnat::packet {

// The values are part of the protocol.
enum class ConnectionState : uint8_t {
  kUnknown = 0,
  kOpening = 1,  // No SYN-ACK has answered the VM's last SYN.
  kOpen = 2,     // Also half-closed.
  kClosed = 3,
};

// What a host agent knows about a TCP connection of its VM.
struct ConnectionReport {
  ConnectionState state = ConnectionState::kUnknown;
  // The VM's next sequence number and its acknowledgment number, if `state` is kOpen.
  uint32_t sequence_end = 0;
  uint32_t ack = 0;
};

// The optional part of a reachability message, with which a slice asks for a ConnectionReport.
struct ConnectionProbe {
  uint32_t id = 0;          // The answer repeats it.
  ConnectionReport report;  // Only in the answer.
};

}  // namespace shardnat::packet
