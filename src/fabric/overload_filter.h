#pragma once

#include <deque>

#include "absl/container/flat_hash_map.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "packet/packet_view.h"

namespace shardnat::fabric {

// Chooses the datagrams that a saturated worker drops as it reads them from its socket. Otherwise
// the socket's queue overflows or exceeds `max_packet_age`, and all flows lose packets alike.
//
// The datagrams that were accepted while another one waited were ahead of it in the queue. So
// bounds on their number act as bounds on the queue. See journal/bug-overload-without-xdp.md.
class OverloadFilter {
 public:
  explicit OverloadFilter(Duration max_packet_age);

  // Only a saturation starts the filter. Until then it accepts every datagram and counts none.
  void SetWorkerSaturated(bool is_saturated) { is_worker_saturated_ = is_saturated; }
  // The used fraction of the socket's receive buffer.
  void SetBufferUtilization(double utilization) { buffer_utilization_ = utilization; }

  // Returns false, and counts a drop, if the untrusted `datagram` must be dropped.
  bool TryAcceptDatagram(Time now, const Datagram& datagram);

  // Records a valid reply from a router's device, which delays the socket's datagrams too.
  void RecordPlainPacket(Time now, const packet::PacketView& packet);

  void AddDropCounters(CounterMap& total) const;

 private:
  struct DatagramRecord {
    Time read_time;
    uint64_t account_key;
    bool is_bulk;
    bool is_accepted;
  };
  struct DatagramCounts {
    size_t read_count = 0;
    size_t accepted_count = 0;
  };

  bool IsActive(Time now) const { return is_worker_saturated_ || now < recovery_end_time_; }
  // Counts `packet`, and returns true if its flow is bulk.
  bool CountFlowPacket(uint64_t account_key, const packet::PacketView& packet);
  DatagramCounts GetAccountCounts(uint64_t account_key) const;
  void RecordDatagram(const DatagramRecord& record);
  void AdjustCounts(const DatagramRecord& record, int change);
  double GetSynFraction(Time now) const;
  // Returns true for at least `fraction` of its calls.
  bool TryAcceptSyn(double fraction);
  void ForgetDatagramsUntil(Time time);

  const Duration max_queue_delay_;
  const Duration max_backlog_delay_;
  bool is_worker_saturated_ = false;
  double buffer_utilization_ = 0;
  std::deque<DatagramRecord> records_;
  // These four summarize `records_`.
  DatagramCounts total_counts_;
  absl::flat_hash_map<uint64_t, DatagramCounts> account_counts_;  // By Account::GetKey().
  size_t bulk_length_ = 0;     // The accepted datagrams of bulk flows.
  uint64_t majority_key_ = 0;  // The last account that had most of the records.
  absl::flat_hash_map<uint64_t, size_t> flow_counts_;  // By a hash of the flow. None is 0.
  uint64_t packet_count_ = 0;
  Time backlog_start_time_ = kNever;
  // Between these two, accounts are limited to their shares although the socket has room.
  Time share_start_time_ = kNever;
  Time share_end_time_ = Time::min();
  Time recovery_end_time_ = Time::min();
  double syn_credit_ = 0;
  uint64_t syn_drop_count_ = 0;
  uint64_t share_drop_count_ = 0;
};

}  // namespace shardnat::fabric
