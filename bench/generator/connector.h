#pragma once

#include <functional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace shardnat::bench {

// Carries one generator thread's IP packets to and from the gateway under test.
class Connector {
 public:
  // `vm_address` is that of the VM to which the gateway delivered the packet; 0 on the outside.
  using Receiver = std::function<void(Ipv4Address vm_address, Bytes packet)>;

  virtual ~Connector() = default;

  void SetReceiver(Receiver receiver) { receiver_ = std::move(receiver); }

  virtual void SendPacket(Time now, uint32_t vm_index, Bytes packet) = 0;
  // Flushes what SendPacket() queued, and passes what has arrived to the receiver.
  virtual void ExchangePackets() = 0;

 protected:
  void DeliverPacket(Ipv4Address vm_address, Bytes packet) const { receiver_(vm_address, packet); }

 private:
  Receiver receiver_;
};

}  // namespace shardnat::bench
