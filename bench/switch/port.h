#pragma once

#include <memory>
#include <optional>

#include "absl/functional/function_ref.h"
#include "bench/switch/frame_sender.h"
#include "bpf/worker_queue.h"

namespace shardnat::bench {

// Where one thread exchanges IPv4 packets with the Switch.
class Port {
 public:
  Port(std::unique_ptr<FrameSender> sender, std::unique_ptr<bpf::WorkerQueue> queue)
      : sender_(std::move(sender)), queue_(std::move(queue)) {}

  // These two may only queue the packet.
  void SendPacket(Bytes packet);
  void SendDatagram(Endpoint source, Endpoint destination, Bytes header, Bytes body = {});

  // Sends what is queued, and then reads a bounded number of packets.
  void ExchangePackets(absl::FunctionRef<void(Bytes)> handle_packet);

 private:
  MutableBytes AppendPacket(size_t size);

  std::unique_ptr<FrameSender> sender_;
  std::unique_ptr<bpf::WorkerQueue> queue_;
};

struct UdpPacket {
  Endpoint source;
  Endpoint destination;
  Bytes payload;
};

// Returns nullopt unless `packet` is UDP without IP options, with a valid IP checksum and sizes.
std::optional<UdpPacket> ParseUdpPacket(Bytes packet);

}  // namespace shardnat::bench
