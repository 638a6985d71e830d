#pragma once

#include <vector>

#include "base/random.h"
#include "bench/generator/connector.h"
#include "bench/generator/population.h"
#include "bench/generator/probe.h"
#include "bench/generator/trial.h"

namespace shardnat::bench {

enum class Side : uint8_t { kInside, kOutside };

// The VMs or the servers of one lane: sends their packets on schedule and verifies what arrives.
class TrafficSource {
 public:
  // Flows with an id below `long_flow_count`, a multiple of the lane count, are long-lived.
  TrafficSource(Side side, const Population& population, uint32_t lane, uint32_t long_flow_count,
                Connector& connector);

  void StartTrial(const Trial& trial);
  const Trial& GetTrial() const { return trial_; }
  TrialResult GetResult() const;

  // Sends the pending answers, and the packets that are due.
  void SendPackets(Time now);
  void ReceivePacket(Time now, Ipv4Address vm_address, Bytes packet);

 private:
  struct FlowState {
    Flow flow;
    Endpoint public_endpoint;  // Known only on the outside.
    uint32_t sequence = 1;
    uint32_t acknowledgment = 1;
    bool is_established = false;
  };
  struct Answer {
    FlowState state;
    Step step;
  };
  // The long-lived flows of one protocol, most popular first.
  struct FlowRanking {
    std::vector<uint32_t> indexes;
    ZipfDistribution distribution{1};
  };

  void OpenLongFlow(Time now);
  void OpenShortFlow(Time now);
  void SendData(Time now);
  void SendProbe(Time now, const FlowState& state, Step step, size_t size = kMinProbeSize);
  size_t DrawPacketSize();

  void CountWrongPacket(Bytes packet);
  bool VerifyAddresses(const Probe& probe, Ipv4Address vm_address, FlowState& state) const;
  void HandleStep(Step step, FlowState& state);

  const Side side_;
  const Population population_;
  const uint32_t long_flow_count_;
  Connector& connector_;
  Random random_;

  std::vector<FlowState> long_flows_;  // Indexed by id / lane count.
  FlowRanking tcp_ranking_;
  FlowRanking udp_ranking_;
  size_t next_open_index_ = 0;
  uint32_t next_short_flow_id_;
  std::vector<Answer> answers_;
  ProbeBuffer buffer_{};

  Trial trial_;
  TrialResult result_;
  Time credit_time_;
  double open_credit_ = 0;
  double data_credit_ = 0;
  double short_flow_credit_ = 0;
};

}  // namespace shardnat::bench
