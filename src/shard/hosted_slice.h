#pragma once

#include <optional>
#include <vector>

#include "replication/replica.h"
#include "shard/worker_context.h"
#include "slice/fast_slice.h"
#include "slice/slice.h"
#include "wire/hold_queue.h"

namespace shardnat::shard {

// One slice on one worker. It announces the replica's route, and translates, relays or holds the
// slice's frames as the replica's role requires, without changing their order.
class HostedSlice final : private slice::SliceOutput {
 public:
  HostedSlice(WorkerContext& context, const store::SliceRecord& record, Random random);
  HostedSlice(const HostedSlice&) = delete;
  HostedSlice& operator=(const HostedSlice&) = delete;

  slice::Slice& slice() { return slice_; }
  const slice::Slice& slice() const { return slice_; }
  replication::Replica& replica() { return replica_; }
  const replication::Replica& replica() const { return replica_; }

  slice::FastSlice& fast_slice() { return fast_slice_; }
  // Must follow each call that changes replica().
  void PublishLease();

  // `frame` must stay valid until ProcessBatch(). Its pass_count is the number of shards that have
  // relayed it.
  void AddToBatch(const wire::Frame& frame) { batch_.push_back(frame); }
  void ProcessBatch();
  // Copies `frame` for a later Poll().
  void HoldFrame(const wire::Frame& frame);

  // Must be called when the worker's cluster state or map has changed.
  void HandleClusterChange();

  // Returns the time of the next call.
  Time Poll(InputState input_state);

  // Of the oldest packet that waits in the slice or for a change of role, or kNever.
  Time GetOldestHeldArrival() const;
  bool CanBeDestroyed() const;
  HostedSliceStatus GetStatus(Time now) const;

 private:
  bool HasLease(Time now) const override;
  bool MayHaveLostFlows() const override;
  wire::CopyStatus GetCopyStatus(wire::FrameOrigin origin, Time arrival_time) const override;
  void ReportRefusal(const packet::FlowKey& flow) override;
  void SendEgress(const wire::EgressHeader& header, wire::RouterWorkerId /*ingress*/,
                  Bytes packet) override;
  void SendDelivery(const wire::DeliveryHeader& header, Bytes packet) override;
  void SendLookup(const wire::LookupHeader& header, Bytes packet) override;
  void SendRedirect(const wire::RedirectHeader& header, wire::RouterWorkerId /*ingress*/) override;
  void SendSliceMessage(const wire::SliceMessageHeader& header, Bytes message,
                        wire::RouterWorkerId /*ingress*/) override;
  void RequestMap(MapVersion version) override;
  void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) override;
  void ReturnFrame(const wire::Frame& frame) override;

  void PassClusterStateToSlice();
  void AnnounceRoute();
  replication::Disposition GetDisposition();
  wire::Link* FindOwnerLink();  // Null unless it is up.
  void RelayFrame(wire::Link& owner, const wire::Frame& frame);
  wire::Account FindAccount(const wire::Frame& frame) const;
  Time ReleaseHeldFrames();
  Time PollFastSlice();

  WorkerContext& context_;
  wire::HoldBuffer hold_buffer_;
  wire::HoldQueue hold_queue_{hold_buffer_};
  slice::FastSlice fast_slice_;
  slice::Slice slice_;
  replication::Replica replica_;
  std::optional<replication::Route> announced_route_;
  std::vector<wire::Frame> batch_;
  size_t newly_held_count_ = 0;  // Since the last Poll().
};

}  // namespace shardnat::shard
