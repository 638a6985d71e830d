#pragma once

// The boundary between protocol code and its two drivers, the servers and the simulator.

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace shardnat {

// Each worker of a shard or router has two UDP sockets, so that a flood on one cannot fill the
// queue of the other. Hosts have only the primary one.
//
//            primary                  secondary
//   shard    the tunnel, and routers  links to other shards
//   router   links and echoes         the tunnel
enum class SocketIndex : uint8_t { kPrimary, kSecondary };
inline constexpr int kSocketsPerWorker = 2;

// The address of one socket of the node that is configured to listen on `base`.
constexpr Endpoint GetWorkerEndpoint(Endpoint base, int worker_index, SocketIndex socket) {
  return {base.address, static_cast<uint16_t>(base.port + worker_index * kSocketsPerWorker +
                                              static_cast<int>(socket))};
}

// One received UDP payload. The core may modify it, and must not refer to it after Receive().
struct Datagram {
  Endpoint source;
  SocketIndex socket = SocketIndex::kPrimary;
  MutableBytes bytes;
  Duration wait_time{};  // In the socket's queue. 0 if the driver does not measure it.
};

// Consecutive UDP payloads for one destination, laid out as UDP GSO takes them: each has
// `segment_size` bytes, except that the last may be shorter.
struct DatagramTrain {
  static constexpr size_t kMaxSegmentCount = 64;
  static constexpr size_t kMaxByteCount = 65'507;
  static constexpr uint8_t kFlowPortCount = 16;

  Endpoint destination;
  SocketIndex socket = SocketIndex::kPrimary;
  uint16_t segment_size = 0;
  Bytes bytes;
  // If set, the train gets no answer, and the driver may send it from this one of kFlowPortCount
  // further ports. That spreads flows over ECMP paths and receive queues.
  std::optional<uint8_t> flow_port_index;
};

class DatagramSender {
 public:
  virtual ~DatagramSender() = default;
  // Sends or drops each train without blocking. Keeps no reference to the bytes.
  virtual void Send(std::span<const DatagramTrain> trains) = 0;
};

// A rare occurrence that an operator wants in the log, such as a takeover. Never one per packet.
struct Event {
  enum class Severity : uint8_t { kInfo, kWarning, kError };

  Severity severity = Severity::kInfo;
  std::string name;  // A snake_case constant, such as "takeover".
  std::string message;
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void ReportEvent(Event event) = 0;
};

// Whether the driver emptied all of the core's input queues in this iteration.
enum class InputState : uint8_t {
  kDrained,
  kPrimaryDrained,  // Input remains, but not on the primary socket.
  kBacklogged,
};

// The state machine of one worker thread. It makes no system call and reads no clock. One
// iteration of its driver is any number of input calls followed by one call of Poll(). `now` never
// decreases.
class NodeCore {
 public:
  virtual ~NodeCore() = default;

  virtual void Receive(Time now, std::span<const Datagram> datagrams) = 0;

  // Runs the timers that are due and flushes all output. Returns the time of the next call if no
  // input arrives; `now` asks for another iteration at once.
  virtual Time Poll(Time now, InputState input_state) = 0;
};

}  // namespace shardnat
