#pragma once

#include <linux/if_packet.h>
#include <netinet/in.h>

#include <vector>

#include "base/bytes.h"
#include "base/counters.h"
#include "base/time.h"
#include "io/xdp_sender.h"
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
  // process. An AF_PACKET socket sends only the batches that `xdp_sender` does not take, which
  // must outlive this object.
  BatchedSocket(os::FileDescriptor socket, Duration max_age, XdpSender* xdp_sender = nullptr)
      : socket_(std::move(socket)), max_age_(max_age), xdp_sender_(xdp_sender) {}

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

  // `bodies` are those of `messages`.
  bool TrySendThroughXdp(std::span<const Message> messages, std::span<const Bytes> bodies);
  void SendThroughSocket(std::span<Message> messages, std::span<const Bytes> bodies);

  os::FileDescriptor socket_;
  Duration max_age_;
  XdpSender* xdp_sender_;
  std::vector<uint8_t> bytes_;
  std::vector<Message> messages_;
  uint64_t drop_count_ = 0;
  uint64_t stale_count_ = 0;
};

}  // namespace shardnat::io
