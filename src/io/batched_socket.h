#pragma once

#include <linux/if_packet.h>
#include <netinet/in.h>

#include <vector>

#include "base/bytes.h"
#include "base/counters.h"
#include "base/time.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Collects the messages of a non-blocking socket, and sends them with few system calls.
class BatchedSocket {
 public:
  union Address {
    sockaddr_in ip;
    sockaddr_ll link;
  };

  // A message is dropped if its flush comes `max_age` after its write, as in a pause of the
  // process.
  BatchedSocket(os::FileDescriptor socket, Duration max_age)
      : socket_(std::move(socket)), max_age_(max_age) {}

  // The message is `header` followed by `body`.
  void WriteMessage(const Address& destination, Bytes header, Bytes body);
  void FlushMessages();
  void AddDropCounters(CounterMap& total) const;

 private:
  struct Message {
    Address destination;
    size_t size = 0;
    Time write_time;
  };

  os::FileDescriptor socket_;
  Duration max_age_;
  std::vector<uint8_t> bytes_;
  std::vector<Message> messages_;
  uint64_t drop_count_ = 0;
  uint64_t stale_count_ = 0;
};

}  // namespace shardnat::io
