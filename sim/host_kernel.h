#pragma once

#include "host/packet_forwarder.h"
#include "sim/kernel.h"
#include "sim/options.h"

namespace shardnat::sim {

// A host's programs and tables, which outlive its agent.
class HostKernel final : public Kernel, private DatagramSender {
 public:
  // `worker` runs the agent. The references must outlive the kernel.
  HostKernel(const Options& options, Worker& worker, Network& network, host::VmPacketSink& vm_sink);

  host::HostTables& tables() { return tables_; }
  host::CopySource& copies() { return forwarder_; }

  // See host::PacketForwarder.
  void TakeVmPacket(VmId vm, Bytes packet, uint16_t segment_size);
  bool TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) override;
  bool ReadLastInput(int worker_index, Time now, InputState input_state) override;

 private:
  void Send(std::span<const DatagramTrain> trains) override;
  void QueueEvent(const host::AgentEvent& event, Bytes packet);

  const size_t max_event_count_;
  Worker& worker_;
  Network& network_;
  host::HostTables tables_;
  host::PacketForwarder forwarder_;
  std::vector<std::pair<host::AgentEvent, Network::Buffer>> events_;
};

}  // namespace shardnat::sim
