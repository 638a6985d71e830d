#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/node_core.h"
#include "xdp/port.h"

namespace shardnat::xdp {

struct UdpPacket {
  Endpoint source;
  Endpoint destination;
  MutableBytes payload;
};

// Fails unless `packet` is UDP without IP options and has a consistent length. Verifies no
// checksum.
std::optional<UdpPacket> ParseUdpPacket(MutableBytes packet);

// Queues a datagram without a UDP checksum and returns its payload, as Port::AppendPacket() does.
MutableBytes AppendUdpPacket(Port& port, Endpoint source, Endpoint destination,
                             size_t payload_size);

// Queues each datagram of `train`.
void AppendTrain(Port& port, Endpoint source, const DatagramTrain& train);

// Bypasses the kernel for one of a core's UDP sockets. The socket stays in use for whatever the
// filter passes to the kernel and whatever the port cannot send.
class UdpPort final : public DatagramSender {
 public:
  // `local` is the endpoint of `socket`. The references must outlive this object.
  UdpPort(Port& port, Endpoint local, SocketIndex socket, DatagramSender& kernel_sender)
      : port_(port), local_(local), socket_(socket), kernel_sender_(kernel_sender) {}

  // The batch is valid until the next call.
  std::span<const Datagram> ReadDatagrams();
  void Send(std::span<const DatagramTrain> trains) override;

 private:
  Port& port_;
  Endpoint local_;
  SocketIndex socket_;
  DatagramSender& kernel_sender_;
  std::vector<Datagram> datagrams_;
  std::vector<DatagramTrain> kernel_trains_;
};

}  // namespace shardnat::xdp
