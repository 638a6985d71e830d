#include "shard/fabric_output.h"

#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::shard {

template <typename Header>
void FabricOutput::SendToRouter(wire::RouterWorkerId preferred, const Header& header,
                                Bytes payload) {
  if (context_.routed) return context_.routed->output().SendFrame(context_.now, header, payload);
  if (wire::Link* link = context_.announcer.SelectLink(preferred, payload)) {
    link->SendFrame(header, payload);
    if constexpr (Header::kType == wire::FrameType::kEgress ||
                  Header::kType == wire::FrameType::kLookup) {
      link->PrioritizeIfFirstPacket(payload);
    }
  } else {
    context_.drops.Add(ShardDrop::kNoRouter);
  }
}

bool FabricOutput::HasLease(Time now) const { return replica_.HasLease(now); }

bool FabricOutput::MayHaveLostFlows() const {
  return store::MayHaveLostFlows(*context_.cluster_state, replica_.GetRecord());
}

wire::CopyStatus FabricOutput::GetCopyStatus(wire::FrameOrigin origin, Time arrival_time) const {
  return context_.links.GetCopyStatus(origin, arrival_time);
}

void FabricOutput::ReportRefusal(const packet::FlowKey& flow) {
  if (context_.observe_refusal) context_.observe_refusal(flow);
}

void FabricOutput::SendEgress(const wire::EgressHeader& header, wire::RouterWorkerId ingress,
                              Bytes packet) {
  SendToRouter(ingress, header, packet);
}

void FabricOutput::SendDelivery(const wire::DeliveryHeader& header, Bytes packet) {
  SendToRouter(header.ingress, header, packet);
}

void FabricOutput::SendLookup(const wire::LookupHeader& header, Bytes packet) {
  SendToRouter(header.ingress, header, packet);
}

void FabricOutput::SendRedirect(const wire::RedirectHeader& header, wire::RouterWorkerId ingress) {
  SendToRouter(ingress, header, {});
}

void FabricOutput::SendSliceMessage(const wire::SliceMessageHeader& header, Bytes message,
                                    wire::RouterWorkerId ingress) {
  if (context_.routed) return context_.routed->output().SendFrame(context_.now, header, message);
  wire::Link* link = ingress != wire::kNoRouterWorker
                         ? context_.announcer.SelectLink(ingress)
                         : context_.announcer.SelectLink(header.source, header.slice);
  if (link == nullptr) return context_.drops.Add(ShardDrop::kNoRouter);
  link->SendFrame(header, message);
}

void FabricOutput::RequestMap(MapVersion version) {
  context_.map_source.RequireVersion(context_.now, version);
}

void FabricOutput::ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) {
  // The result does not matter: the slice repeats the call until the map shows the release.
  if (placement::GetVersion(context_.cluster_state->map) != version) return;
  context_.replicas.store.Submit(
      store::PlanRelease(*context_.cluster_state, replica_.GetRecord().id, buckets));
}

}  // namespace shardnat::shard
