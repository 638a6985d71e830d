#include "host/syn_history.h"

#include <utility>

#include "absl/hash/hash.h"

namespace shardnat::host {

bool SynHistory::RecordSyn(Time now, VmId vm, const packet::PacketView& syn) {
  if (now >= rotation_time_ || current_hashes_.size() >= kMinEntryCount) {
    previous_hashes_ = std::exchange(current_hashes_, {});
    rotation_time_ = now + kMinRetention;
  }
  const uint64_t hash = absl::HashOf(vm, syn.GetOutboundFlow(TenantId{}), syn.GetTcpSequence());
  return !current_hashes_.insert(hash).second || previous_hashes_.contains(hash);
}

}  // namespace shardnat::host
