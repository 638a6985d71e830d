#pragma once

#include <span>

#include "base/bytes.h"
#include "base/time.h"
#include "packet/flow_key.h"
#include "placement/placement_map.h"
#include "wire/frame.h"
#include "wire/replay_monitor.h"

namespace shardnat::slice {

// The worker, as one slice sees it. Unless stated otherwise, it is called only while the slice is
// owned. No method may call back into the slice or keep a reference to its arguments.
class SliceOutput {
 public:
  virtual ~SliceOutput() = default;

  // Whether the owner's lease is valid, so that packets which have waited may be translated.
  virtual bool HasLease(Time now) const = 0;

  // See store::MayHaveLostFlows(). A closure lasts only while this is true.
  virtual bool MayHaveLostFlows() const { return true; }

  // These two are called in every role. See wire::LinkSet::GetCopyStatus().
  virtual wire::CopyStatus GetCopyStatus(wire::FrameOrigin origin, Time arrival_time) const = 0;
  // The slice has counted a refused packet of `flow`.
  virtual void ReportRefusal(const packet::FlowKey& /*flow*/) {}

  // Each sends one frame to a router. `ingress` is the router worker that the flow's VM uses, and
  // sending through it keeps the flow's packets in order.
  virtual void SendEgress(const wire::EgressHeader& header, wire::RouterWorkerId ingress,
                          Bytes packet) = 0;
  virtual void SendDelivery(const wire::DeliveryHeader& header, Bytes packet) = 0;
  virtual void SendLookup(const wire::LookupHeader& header, Bytes packet) = 0;
  virtual void SendRedirect(const wire::RedirectHeader& header, wire::RouterWorkerId ingress) = 0;
  // The destination may be the sender itself. `ingress` is kNoRouterWorker unless the message must
  // precede a flow's next packet.
  virtual void SendSliceMessage(const wire::SliceMessageHeader& header, Bytes message,
                                wire::RouterWorkerId ingress) = 0;

  // Called from StopOwning() with each packet that was waiting, as an outbound or inbound frame for
  // the slice's next owner.
  virtual void ReturnFrame(const wire::Frame& frame) = 0;

  // The slice needs a map of at least `version`.
  virtual void RequestMap(MapVersion version) = 0;
  // Under map `version` the slice has no session in the sorted `buckets` and can create none. The
  // call is repeated every `release_scan_interval` for the buckets that the map still lists.
  virtual void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) = 0;
};

}  // namespace shardnat::slice
