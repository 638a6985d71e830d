#pragma once

#include <functional>
#include <vector>

#include "load/traffic/arrival_schedule.h"
#include "load/traffic/invalid_packet_sender.h"
#include "load/traffic/probe_script.h"
#include "load/traffic/tcp_script.h"
#include "load/traffic/udp_script.h"

namespace shardnat::load {

// Simulates the VMs of some hosts, and the servers' ends of their flows, and records what the
// gateway does to their packets. It does no I/O and reads no clock. `now` never decreases.
class Generator {
 public:
  // `output` must outlive the generator, and must not call it back.
  Generator(GeneratorConfig config, PacketOutput& output);

  void ReceiveAtVm(Micros now, uint32_t vm, Bytes packet);
  // Takes packets for any server of this part, whichever generator their flow belongs to.
  void ReceiveAtServer(Micros now, Bytes packet);
  // Takes what another generator passed to PacketOutput::ForwardArrival().
  void AcceptArrival(const ServerArrival& arrival);
  // Opens the flows and runs the timers that are due, but of a backlog only the oldest part, so
  // that the caller can pass on their replies first. Returns the time of the next call.
  Micros RunTimers(Micros now);

  // Closes the flows whose public address is in one of `prefixes`, spread over `interval`.
  void CloseFlows(std::vector<Ipv4Prefix> prefixes, Interval interval);

  const TrafficProgress& GetProgress() { return context_.GetRecorder().GetProgress(); }
  // Call it once, after the end of the run, when no packet is in flight any more.
  RunRecord FinishRecord();

 private:
  // Visits every flow once, at a uniform rate.
  struct Sweep {
    Interval interval;
    std::function<void(Micros now, Flow& flow)> visit_flow;
    FlowSlot next_slot = 0;
  };

  void OpenFlow(Micros now, const FlowArrival& arrival);
  // Answers a host's probe of the VM's socket. Returns false if the VM has no such flow.
  bool AnswerKeepalive(uint32_t vm, const PacketFields& keepalive);
  void ReceiveError(Micros now, uint32_t vm, const PacketFields& fields);
  void DeliverMessage(Micros now, Flow& flow, const Message& message);
  void RunTimer(Micros now, const FlowTimer& timer);
  void RunPeriodicExchange(Micros now, Flow& flow);
  void RetransmitIfDue(Micros now, Flow& flow, Side sender);
  void RequestClose(Micros now, Flow& flow);
  void AuditFlow(Micros now, Flow& flow);
  void SendAuditMessage(Micros now, Flow& flow, MessageKind kind, Side sender);
  void AdvanceSweeps(Micros now);

  GeneratorConfig config_;
  PacketOutput& output_;
  ScriptContext context_;
  TcpScript tcp_;
  UdpScript udp_;
  ProbeScript probes_;
  ArrivalSchedule schedule_;
  InvalidPacketSender invalid_packets_;
  // Arrivals, timers and sweeps have run up to this time. It lags on an overloaded thread.
  Micros schedule_time_{};
  std::vector<Sweep> sweeps_;
  std::vector<FlowArrival> due_arrivals_;
  std::vector<FlowTimer> due_timers_;
};

}  // namespace shardnat::load
