#include "etcd/preconnector.h"

#include <algorithm>
#include <map>

#include "etcd/messages.h"

namespace shardnat::etcd {
namespace {

// libcurl closes a connection that has been idle for 118 s.
constexpr Duration kRefreshInterval = 10s;
constexpr Duration kRequestTimeout = 5s;
// A handshake blocks the loop for about 5 ms.
constexpr size_t kMaxConnectionsPerMember = 16;

}  // namespace

void Preconnector::HandleState(store::ClusterStatePointer state) {
  if (std::exchange(state_, std::move(state)) == nullptr) RefreshConnections();
}

// The greatest number of slices that fail with one shard.
size_t Preconnector::GetConnectionCount() const {
  std::map<ShardId, size_t> slice_counts;
  size_t max_count = 1;
  for (const auto& [id, record] : state_->slices) {
    if (!record.removed) max_count = std::max(max_count, ++slice_counts[record.owner.shard]);
  }
  return std::min(max_count, kMaxConnectionsPerMember);
}

// Each concurrent HTTP/1.1 request takes its own connection, and leaves it in libcurl's cache.
void Preconnector::RefreshConnections() {
  const size_t request_count = GetConnectionCount() * loop_.GetMemberCount();
  for (size_t index = 0; index < request_count; ++index) {
    loop_.StartTransfer({.member_index = index,
                         .path = kRangePath,
                         .body = EncodeProbeRequest(),
                         .timeout = kRequestTimeout,
                         .on_completion = [](const auto& /*body*/) {}});
  }
  loop_.ScheduleTask(kRefreshInterval, [this] { RefreshConnections(); });
}

}  // namespace shardnat::etcd
