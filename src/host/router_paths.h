#pragma once

#include <span>
#include <vector>

#include "tunnel/datagram_batch.h"
#include "wire/peer.h"

namespace shardnat::host {

// Sends a host's datagrams through its routers.
class RouterPaths {
 public:
  // `sender` must outlive the object.
  explicit RouterPaths(DatagramSender& sender) : sender_(sender) {}

  // `routers` is not empty.
  void SetRouters(std::span<const wire::RouterAddress> routers);

  // Datagrams with one `flow_hash` take one router. See tunnel::AppendAttachedDatagram().
  void SendDatagram(uint64_t flow_hash, tunnel::Type type, const tunnel::AttachedHeader& header,
                    const tunnel::MacKey& key, Bytes body);
  void Flush() { batch_.Flush(sender_); }

 private:
  DatagramSender& sender_;
  std::vector<wire::RouterAddress> routers_;
  tunnel::DatagramBatch batch_;
};

}  // namespace shardnat::host
