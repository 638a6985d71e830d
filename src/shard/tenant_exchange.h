#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "shard/hosted_slice.h"
#include "shard/tenant_source.h"
#include "shard/worker_context.h"

namespace shardnat::shard {

// Carries the messages of a TenantSource. At each interval it sends one request on a link that
// replication has opened, and one through the routers to some slice. So a worker stays current
// while it reaches either a peer or a router, and needs no further link.
class TenantExchange {
 public:
  explicit TenantExchange(WorkerContext& context) : context_(context) {}

  TenantSource& source() { return source_; }

  void HandleLinkMessage(wire::Link& link, Bytes message);
  void HandleSliceMessage(const SliceInput& input);

  // Returns the time of the next call.
  Time Poll(const absl::btree_map<SliceId, std::unique_ptr<HostedSlice>>& slices);

 private:
  void SendThroughRouter(SliceId destination, SliceId source, Bytes message);

  WorkerContext& context_;
  TenantSource source_;
  size_t round_count_ = 0;
  Time next_round_time_{};
};

}  // namespace shardnat::shard
