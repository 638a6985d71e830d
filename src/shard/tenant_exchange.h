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

  static bool IsRecipientOf(const wire::Frame& frame) {
    return frame.type == wire::FrameType::kTenantRecords ||
           (frame.type == wire::FrameType::kSliceMessage &&
            frame.GetHeader<wire::SliceMessageHeader>().topic == kTopic);
  }
  void HandleFrame(wire::Link& link, const wire::Frame& frame);
  void HandleSliceMessage(const wire::Frame& frame);

  // Returns the time of the next call.
  Time Poll(const absl::btree_map<SliceId, std::unique_ptr<HostedSlice>>& slices);

 private:
  static constexpr auto kTopic = wire::SliceMessageHeader::Topic::kTenantRecords;

  void SendThroughRouter(SliceId destination, SliceId source, Bytes message);

  WorkerContext& context_;
  TenantSource source_;
  size_t round_count_ = 0;
  Time next_round_time_{};
};

}  // namespace shardnat::shard
