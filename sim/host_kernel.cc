#include "sim/host_kernel.h"

#include "host/host_agent.h"

namespace shardnat::sim {

HostKernel::HostKernel(const Options& options, Worker& worker, Network& network,
                       host::VmPacketSink& vm_sink)
    : max_event_count_(options.kernel_queue_length),
      worker_(worker),
      network_(network),
      forwarder_(tables_, options.shard.link.replay_ring_bytes, *this, vm_sink,
                 std::bind_front(&HostKernel::QueueEvent, this)) {}

void HostKernel::TakeVmPacket(VmId vm, Bytes packet, uint16_t segment_size) {
  forwarder_.ForwardVmPacket(worker_.ReadClock(), vm, packet, segment_size);
  forwarder_.Flush();
}

bool HostKernel::TakeDatagram(Endpoint source, Endpoint /*destination*/,
                              Network::Buffer& datagram) {
  const bool is_taken = forwarder_.ForwardDatagram(worker_.ReadClock(), source, datagram);
  forwarder_.Flush();
  return is_taken;
}

bool HostKernel::ReadLastInput(int /*worker_index*/, Time now, InputState /*input_state*/) {
  for (const auto& [event, packet] : std::exchange(events_, {})) {
    dynamic_cast<host::HostAgent&>(*worker_.core()).HandleEvent(now, event, packet);
  }
  return false;
}

void HostKernel::Send(std::span<const DatagramTrain> trains) {
  for (const DatagramTrain& train : trains) {
    for (Bytes rest = train.bytes; !rest.empty();) {
      const Bytes datagram = rest.first(std::min<size_t>(rest.size(), train.segment_size));
      rest = rest.subspan(datagram.size());
      network_.SendDatagram(worker_.node(), worker_.base_endpoint(), train.destination, datagram);
    }
  }
}

void HostKernel::QueueEvent(const host::AgentEvent& event, Bytes packet) {
  // A simulated agent needs no CPU time, so only one that does not run lets the queue fill.
  const bool is_reading = worker_.core() != nullptr && !worker_.IsPaused();
  if (!is_reading && events_.size() >= max_event_count_) {
    return tables_.counters().Add(host::HostDrop::kAgentQueueFull, packet.empty() ? 0 : 1);
  }
  events_.emplace_back(event, Network::Buffer(packet.begin(), packet.end()));
  worker_.Wake();
}

}  // namespace shardnat::sim
