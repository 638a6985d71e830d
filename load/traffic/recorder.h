#pragma once

#include <deque>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "load/traffic/flow_table.h"
#include "load/traffic/generator_config.h"

namespace shardnat::load {

// Counters for the progress display and for the selectors that depend on the load.
struct TrafficProgress {
  uint64_t opened_flow_count = 0;
  uint64_t delivered_packet_count = 0;
  uint64_t lost_packet_count = 0;
  // Admitted flows that their endpoints still use, by public address.
  absl::flat_hash_map<Ipv4Address, int64_t> open_flow_counts;

  TrafficProgress& operator+=(const TrafficProgress& other);
};

// Sits between the simulated endpoints and the gateway. It remembers every transmission, compares
// each arriving packet with it, and writes the RunRecord.
class Recorder {
 public:
  // A packet that has not arrived within this time is lost.
  static constexpr Micros kLossTimeout = 5s;

  struct Delivery {
    Flow* flow = nullptr;
    Message message;
  };

  Recorder(const GeneratorConfig& config, FlowTable& flows, PacketOutput& output);

  // `open_time` is kNoTime for a flow that could not be opened.
  void RecordScheduledFlow(Micros scheduled_time, Micros open_time);
  void SendMessage(Micros now, Flow& flow, const Message& message);

  // Each returns the packet's message, unless the endpoint must ignore the packet.
  std::optional<Delivery> RecordVmReception(Micros now, uint32_t vm, const PacketFields& fields);
  std::optional<Delivery> RecordServerReception(const ServerArrival& arrival);

  // `vm` is the recipient of the packet, or kNoVm for a server.
  void RecordDefect(Micros time, PacketDefect defect, uint32_t vm, const PacketFields& fields);

  // The receiver now has the oldest outstanding data of `sender`.
  void RecordDataDelivery(Micros time, Flow& flow, Side sender);
  void RecordFlowStop(Micros now, Flow& flow);
  // Stores the final record of `flow`.
  void SaveFlow(Micros now, Flow& flow);
  // Records as lost every undelivered packet that was sent before `time`.
  void RetireTransmissions(Micros time);

  // Appends to one of the record's tables of exceptions, unless that has reached its bound.
  template <typename Row>
  void AppendRow(std::deque<Row> RunRecord::*table, const Row& row) {
    const size_t row_count = (record_.*table).size();
    if (row_count < kMaxRowCount) (record_.*table).push_back(row);
    if (row_count + 1 == kMaxRowCount) {
      record_.harness_problems.emplace_back("too many lost or irregular packets to record");
    }
  }

  RunRecord& GetRecord() { return record_; }
  const TrafficProgress& GetProgress() const { return progress_; }

 private:
  static constexpr size_t kMaxRowCount = 20'000'000;

  struct Transmission {
    Micros time{};
    FlowHandle flow;
    uint32_t ordinal = 0;
    Message message;
    bool was_live = false;
    bool is_delivered = false;
  };

  TrafficBucket& GetBucket(Micros time);
  Micros GetIdleTimeout(const FlowRecord& flow) const;
  void PostponeExpiry(Micros time, FlowRecord& flow) const;
  Endpoint GetInsideEndpoint(const FlowRecord& flow) const;
  bool CheckRecipient(Micros time, uint32_t vm, const PacketFields& fields);
  Transmission* FindTransmission(const PacketTag& tag);
  void AdmitFlow(const ServerArrival& arrival, Flow& flow);
  void ResetUnknownEndpoint(const PacketFields& received);
  // `vm_endpoint` is the inside or the public endpoint, whichever the receiver must see.
  std::optional<Delivery> RecordDelivery(Micros time, const PacketFields& fields,
                                         Endpoint vm_endpoint, Flow& flow,
                                         Transmission& transmission);
  void RecordLoss(const Transmission& transmission);

  const GeneratorConfig& config_;
  FlowTable& flows_;
  PacketOutput& output_;
  RunRecord record_;
  TrafficProgress progress_;
  std::deque<Transmission> transmissions_;
  uint32_t first_packet_ = 0;  // The PacketTag::packet of transmissions_.front().
  PacketBuffer buffer_{};
};

}  // namespace shardnat::load
