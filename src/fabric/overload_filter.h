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
  // Only a saturation starts the filter. Until then it accepts every datagram and counts none.
  void SetWorkerSaturated(bool is_saturated) { is_worker_saturated_ = is_saturated; }

  // Returns false, and counts a drop, if the untrusted `datagram` must be dropped.
  bool TryAcceptDatagram(Time now, const Datagram& datagram);

  // Records a valid reply from a router's device, which delays the socket's datagrams too.
  void RecordPlainPacket(Time now, const packet::PacketView& packet);

  void AddDropCounters(CounterMap& total) const;

 private:
  struct AcceptedDatagram {
    Time read_time;
    uint64_t account_key;
    bool is_bulk;
  };

  bool IsActive(Time now) const { return is_worker_saturated_ || now < recovery_end_time_; }
  // Counts `packet`, and returns true if its flow is bulk.
  bool CountFlowPacket(uint64_t account_key, const packet::PacketView& packet);
  void RecordDatagram(const AcceptedDatagram& datagram);
  double GetSynFraction(Time now) const;
  // Returns true for at least `fraction` of its calls.
  bool TryAcceptSyn(double fraction);
  void ForgetDatagramsUntil(Time time);

  bool is_worker_saturated_ = false;
  std::deque<AcceptedDatagram> accepted_datagrams_;
  absl::flat_hash_map<uint64_t, size_t> account_lengths_;  // By Account::GetKey(). None is 0.
  size_t bulk_length_ = 0;                                 // Of `accepted_datagrams_`.
  absl::flat_hash_map<uint64_t, size_t> flow_counts_;      // By a hash of the flow. None is 0.
  uint64_t packet_count_ = 0;
  Time backlog_start_time_ = kNever;
  Time share_end_time_ = Time::min();  // Until then, accounts are limited to their shares.
  Time recovery_end_time_ = Time::min();
  double syn_credit_ = 0;
  uint64_t syn_drop_count_ = 0;
  uint64_t share_drop_count_ = 0;
};

}  // namespace shardnat::fabric
