#pragma once

#include <functional>
#include <map>

#include "base/node_core.h"
#include "host/copy_store.h"
#include "host/datapath/inbound_path.h"
#include "host/host_tables.h"
#include "tunnel/datagram_batch.h"

namespace shardnat::host {

// The output side of the VMs' devices.
class VmPacketSink {
 public:
  virtual ~VmPacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. May forward the VM's answer.
  virtual void WritePacket(VmId vm, Bytes packet) = 0;
};

// The datagrams that a data path has sent to each router.
class CopySource {
 public:
  using Visitor = absl::FunctionRef<void(Time send_time, Bytes datagram)>;

  virtual ~CopySource() = default;
  // Visits those of `round`, or without one those that no round has counted, oldest first. It may
  // skip those before `start_time`.
  virtual void VisitCopies(RouterId router, std::optional<tunnel::Round> round, Time start_time,
                           Visitor visit) = 0;
  virtual void DiscardCopiesBefore(RouterId router, Time send_time) = 0;
  // The number of copies that it has lost for lack of room.
  virtual uint64_t GetOverflowCount() const = 0;
};

inline bool IsOfRound(const tunnel::HopHeader& hop, std::optional<tunnel::Round> round) {
  return hop.path == tunnel::kNoPath ? !round : round == hop.round;
}

// Runs the decisions of datapath/ in a process, and carries out their verdicts, as the programs of
// kernel/ do. It is the data path of a simulated host, and the output of an agent's slow path.
class PacketForwarder final : public CopySource {
 public:
  // `packet` is empty unless the event is a kVmPacket.
  using EventHandler = std::function<void(const AgentEvent& event, Bytes packet)>;

  // The references must outlive the forwarder. `max_copy_byte_count` applies to each router.
  PacketForwarder(HostTables& tables, size_t max_copy_byte_count, DatagramSender& sender,
                  VmPacketSink& vm_sink, EventHandler handle_event);

  // Takes an untrusted IPv4 packet from the device of `vm`. See PacketHead for `segment_size`.
  void ForwardVmPacket(Time now, VmId vm, Bytes packet, uint16_t segment_size = 0);
  // Takes an untrusted datagram, which has waited in a socket for `wait_time`. Returns false if it
  // is for the agent.
  bool ForwardDatagram(Time now, Endpoint source, Bytes datagram, Duration wait_time = 0s);
  // Sends a valid packet that has passed the checks of the VM in `slot`, and has waited for `age`.
  void SendPacket(Time now, Duration age, VmSlot slot, SliceId slice, uint32_t flow_hash,
                  const tunnel::PacketMarks& marks, Bytes packet);
  // Sends the datagrams of the calls so far.
  void Flush() { batch_.Flush(sender_); }

  void VisitCopies(RouterId router, std::optional<tunnel::Round> round, Time start_time,
                   Visitor visit) override;
  void DiscardCopiesBefore(RouterId router, Time send_time) override;
  uint64_t GetOverflowCount() const override { return overflow_count_; }

 private:
  PacketContext<HostTables> MakeContext(PacketState& state) const {
    return {tables_, tables_.host(), tables_.counters(), state};
  }
  void ForwardDelivery(PacketState& state, Bytes packet);
  void AnswerProbeMessage(PacketState& state, Bytes message);
  // Signs and sends `packet` if the action is kSend.
  void FinishPacket(PacketState& state, Bytes packet);
  void SendDatagram(const PacketState& state, Bytes packet);
  void ReportEvents(PacketState& state, Bytes packet = {});

  HostTables& tables_;
  const size_t max_copy_byte_count_;
  DatagramSender& sender_;
  VmPacketSink& vm_sink_;
  const EventHandler handle_event_;
  tunnel::DatagramBatch batch_;
  std::map<RouterId, CopyStore> copies_;
  uint64_t overflow_count_ = 0;
};

// Calls `visit` with each segment of the valid TCP or UDP packet `packet`, or with `packet` itself
// if `segment_size` is 0.
void ForEachSegment(Bytes packet, uint16_t segment_size, absl::FunctionRef<void(Bytes)> visit);

}  // namespace shardnat::host
