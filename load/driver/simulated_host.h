#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "host/host_agent.h"
#include "load/driver/delay_line.h"
#include "load/driver/host_context.h"

namespace shardnat::load {

// A fault on the links between a host and its routers.
struct HostLinkFault {
  LinkImpairment impairment;
  bool is_outbound = false;
  bool is_inbound = false;
  std::vector<int> routers;  // Empty for the router that carries most of its traffic.
  // Shards deliver directly. These select the deliveries to impair.
  bool has_all_shards = false;
  std::set<Ipv4Address> shard_addresses;
};

// A real host agent and data path with their own socket, between simulated VMs and a layer that
// injects faults.
class SimulatedHost final : public NodeCore, private DatagramSender, private host::VmPacketSink {
 public:
  // Adds the host to the context's event loop. Its agent does not run before StartAgent().
  SimulatedHost(HostContext& context, uint32_t index, io::UdpSocket socket);

  bool IsReady() const;
  // Adds the drops in the socket, which are the harness's fault, and those of the agent.
  void AddDropCounters(CounterMap& socket_drops, CounterMap& agent_drops) const;

  // Those of the host's VMs. They stay valid across restarts of the agent.
  const std::vector<tunnel::AttachmentToken>& GetAttachments() const { return attachments_; }

  // Starts a new agent on the tables of the data path, which runs on without one.
  absl::Status StartAgent();
  void StopAgent() { agent_.reset(); }
  // The input of a paused agent waits.
  absl::Status SetPaused(bool is_paused);
  void HoldMapUntil(Time time) { map_hold_end_ = std::max(map_hold_end_, time); }
  void AddLinkFault(size_t fault_id, const HostLinkFault& fault);
  void RemoveLinkFault(size_t fault_id) { link_faults_.erase(fault_id); }

  void SendFromVm(uint32_t vm, Bytes packet);
  // Takes a datagram that has bypassed the socket.
  void ReceiveCapturedDatagram(Time arrival_time, Endpoint source, Bytes bytes);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  Time Poll(Time now, InputState input_state) override;

 private:
  struct ActiveFault {
    HostLinkFault fault;
    std::set<Endpoint> routers;

    bool AppliesTo(bool is_outbound, Endpoint peer) const;
  };
  struct DelayedDatagram {
    bool is_outbound = false;
    Endpoint peer;
    std::vector<uint8_t> bytes;
  };
  // An event, or else a datagram.
  struct QueuedInput {
    std::optional<host::AgentEvent> event;
    std::vector<uint8_t> bytes;
    Time arrival_time;
  };

  void Send(std::span<const DatagramTrain> trains) override;
  void WritePacket(VmId vm, Bytes packet) override;

  void ReceiveDatagram(Time now, const Datagram& datagram);
  void HandleEvent(const host::AgentEvent& event, Bytes packet);
  void QueueInput(QueuedInput input);
  void TransmitDatagrams(std::span<const DatagramTrain> trains);
  InputState ReadSocket();
  bool IsHeldMapChunk(Time now, Bytes datagram) const;
  // Passes the datagram through the delay line, under the fault of its link if there is one.
  void ImpairDatagram(Time now, bool is_outbound, Endpoint peer, Bytes bytes);
  void ReleaseDelayedDatagrams(Time now);

  HostContext& context_;
  const uint32_t index_;
  io::UdpSocket socket_;
  const io::EventLoop::CoreId core_id_;
  std::vector<tunnel::AttachmentToken> attachments_;
  host::HostTables tables_;
  host::PacketForwarder data_path_;
  placement::MapPointer saved_map_;
  std::unique_ptr<host::HostAgent> agent_;
  bool is_paused_ = false;
  bool is_reading_ = false;
  Time agent_deadline_ = Time::min();  // As in a real host, a forwarded packet does not wake it.
  Time map_hold_end_;
  std::vector<QueuedInput> queued_inputs_;  // For the agent's next Poll().
  std::map<Endpoint, uint64_t> sent_byte_counts_;
  std::map<size_t, ActiveFault> link_faults_;
  DelayLine<DelayedDatagram> delay_line_;
};

}  // namespace shardnat::load
