#pragma once

#include <vector>

#include "io/packet_device.h"
#include "xdp/port.h"

namespace shardnat::xdp {

// Bypasses the kernel for plain IP packets. What the port cannot send goes to `kernel_sink`.
class PacketPort final : public io::PacketDevice {
 public:
  // The references must outlive this object.
  PacketPort(Port& port, PacketSink& kernel_sink) : port_(port), kernel_sink_(kernel_sink) {}

  int GetDescriptor() const override { return port_.GetDescriptor(); }
  absl::StatusOr<io::PacketBatch> ReadPackets() override;
  void WritePacket(Bytes packet) override;
  void FlushPackets() override { port_.FlushPackets(); }
  void AddDropCounters(CounterMap& total) const override { port_.AddDropCounters(total); }

 private:
  Port& port_;
  PacketSink& kernel_sink_;
  std::vector<Bytes> packets_;
};

}  // namespace shardnat::xdp
