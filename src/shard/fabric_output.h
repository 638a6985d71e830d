#pragma once

#include <functional>

#include "replication/replica.h"
#include "shard/worker_context.h"
#include "slice/slice_output.h"

namespace shardnat::shard {

// Carries one slice's output to the routers and the store.
class FabricOutput final : public slice::SliceOutput {
 public:
  using FrameHandler = std::function<void(const wire::Frame&)>;

  // Does not use `replica` during construction. `return_frame` implements ReturnFrame().
  FabricOutput(WorkerContext& context, const replication::Replica& replica,
               FrameHandler return_frame)
      : context_(context), replica_(replica), return_frame_(std::move(return_frame)) {}

  bool HasLease(Time now) const override;
  bool MayHaveLostFlows() const override;
  wire::CopyStatus GetCopyStatus(wire::FrameOrigin origin, Time arrival_time) const override;
  void ReportRefusal(const packet::FlowKey& flow) override;
  void SendEgress(const wire::EgressHeader& header, wire::RouterWorkerId ingress,
                  Bytes packet) override;
  void SendDelivery(const wire::DeliveryHeader& header, Bytes packet) override;
  void SendLookup(const wire::LookupHeader& header, Bytes packet) override;
  void SendRedirect(const wire::RedirectHeader& header, wire::RouterWorkerId ingress) override;
  void SendSliceMessage(const wire::SliceMessageHeader& header, Bytes message,
                        wire::RouterWorkerId ingress) override;
  void ReturnFrame(const wire::Frame& frame) override { return_frame_(frame); }
  void RequestMap(MapVersion version) override;
  void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) override;

 private:
  template <typename Header>
  void SendToRouter(wire::RouterWorkerId preferred, const Header& header, Bytes payload);

  WorkerContext& context_;
  const replication::Replica& replica_;
  const FrameHandler return_frame_;
};

}  // namespace shardnat::shard
