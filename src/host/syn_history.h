#pragma once

#include "absl/container/flat_hash_set.h"
#include "base/time.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The SYNs that the host's VMs have sent recently. Routers have no flow state, so only the host can
// tell them that a SYN is a retransmission, whose loss is not the refusal of another flow.
class SynHistory {
 public:
  // A SYN is remembered for this long, or until this many others have followed it.
  static constexpr Duration kMinRetention = 10s;
  static constexpr size_t kMinEntryCount = 100'000;

  // Records the initial `syn`, and returns whether it was known.
  bool RecordSyn(Time now, VmId vm, const packet::PacketView& syn);

 private:
  absl::flat_hash_set<uint64_t> current_hashes_;
  absl::flat_hash_set<uint64_t> previous_hashes_;
  Time rotation_time_ = Time::min();
};

}  // namespace shardnat::host
