#include "shard/hosted_slice.h"

#include <algorithm>

#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::shard {
namespace {

using replication::Disposition;
using replication::Route;

// Replicas can briefly disagree about the owner, so a relayed frame may have to go back.
constexpr uint8_t kMaxRelayCount = 3;
// By how many frames one Poll() shortens the hold queue at most.
constexpr size_t kReleaseBatchSize = 1024;

}  // namespace

HostedSlice::HostedSlice(WorkerContext& context, const store::SliceRecord& record, Random random)
    : context_(context),
      hold_buffer_(context.config.hold_queue_bytes),
      fast_slice_(context.data_path.tables(), context.data_path.sessions(), record.id,
                  record.prefix),
      slice_(record.id, record.prefix, context.config.slice, context.config.replication.lease,
             std::move(random), context.now, *this, context.flow_events, &fast_slice_),
      replica_(context.now, context.replicas, record, slice_) {
  slice_.SetOutageHistory(context.outages);
  slice_.SetDetachHistory(context.data_path.detaches());
  PassClusterStateToSlice();
}

bool HostedSlice::HasLease(Time now) const { return replica_.HasLease(now); }

bool HostedSlice::MayHaveLostFlows() const {
  return store::MayHaveLostFlows(*context_.cluster_state, replica_.GetRecord());
}

wire::CopyStatus HostedSlice::GetCopyStatus(wire::FrameOrigin origin, Time arrival_time) const {
  return context_.links.GetCopyStatus(origin, arrival_time);
}

void HostedSlice::ReportRefusal(const packet::FlowKey& flow) {
  if (context_.observe_refusal) context_.observe_refusal(flow);
}

void HostedSlice::SendEgress(const wire::EgressHeader& header, wire::RouterWorkerId /*ingress*/,
                             Bytes packet) {
  context_.data_path.output().SendFrame(context_.now, header, packet);
}

void HostedSlice::SendDelivery(const wire::DeliveryHeader& header, Bytes packet) {
  context_.data_path.output().SendFrame(context_.now, header, packet);
}

void HostedSlice::SendLookup(const wire::LookupHeader& header, Bytes packet) {
  context_.data_path.output().SendFrame(context_.now, header, packet);
}

void HostedSlice::SendRedirect(const wire::RedirectHeader& header,
                               wire::RouterWorkerId /*ingress*/) {
  context_.data_path.output().SendFrame(context_.now, header, {});
}

void HostedSlice::SendSliceMessage(const wire::SliceMessageHeader& header, Bytes message,
                                   wire::RouterWorkerId /*ingress*/) {
  context_.data_path.output().SendFrame(context_.now, header, message);
}

void HostedSlice::RequestMap(MapVersion version) {
  context_.map_source.RequireVersion(context_.now, version);
}

void HostedSlice::ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) {
  // The result does not matter: the slice repeats the call until the map shows the release.
  if (placement::GetVersion(context_.cluster_state->map) != version) return;
  context_.replicas.store.Submit(
      store::PlanRelease(*context_.cluster_state, replica_.GetRecord().id, buckets));
}

void HostedSlice::HandleClusterChange() {
  PassClusterStateToSlice();
  replica_.HandleClusterChange(context_.now);
  PublishLease();
}

void HostedSlice::PublishLease() {
  const store::SliceRecord& record = replica_.GetRecord();
  const ShardId greatest = std::max(record.owner.shard, record.buddy.value_or(record.owner).shard);
  fast_slice_.SetLease(replica_.GetTranslationEndTime(), context_.config.id == greatest);
}

Time HostedSlice::PollFastSlice() {
  PublishLease();
  const store::SliceRecord& record = replica_.GetRecord();
  return fast_slice_.Poll(context_.now, record.buddy, [&](Bytes message) {
    if (wire::Link* link = context_.UsePeerLink(record.id, record.buddy->shard)) {
      link->SendMessage(wire::FrameType::kActivity, message);
    }
  });
}

void HostedSlice::PassClusterStateToSlice() {
  slice_.SetMap(context_.map_source.map());
  slice_.SetTenants(context_.cluster_state->tenants);
}

void HostedSlice::ProcessBatch() {
  if (batch_.empty()) return;
  const Disposition disposition = hold_queue_.IsEmpty() ? GetDisposition() : Disposition::kHold;
  if (disposition == Disposition::kTranslate) {
    AnnounceRoute();
    slice_.HandleFrames(context_.now, batch_);
  } else {
    wire::Link* owner = disposition == Disposition::kRelay ? FindOwnerLink() : nullptr;
    for (const wire::Frame& frame : batch_) {
      // A shard that relays a frame here believes that this replica is the owner, and this replica
      // may be about to learn the same.
      if (owner != nullptr && frame.pass_count == 0 && !frame.history.is_replayed) {
        RelayFrame(*owner, frame);
      } else {
        HoldFrame(frame);
      }
    }
  }
  batch_.clear();
}

// Unlike a router, a replica knows the tenant of a reply, however many addresses send to it.
wire::Account HostedSlice::FindAccount(const wire::Frame& frame) const {
  if (frame.type != wire::FrameType::kInbound) return wire::GetAccount(frame);
  const auto tenant = slice_.FindReceivingTenant(frame.GetPayload<wire::InboundHeader>());
  return tenant ? wire::GetAccount(*tenant) : wire::kUnsolicitedAccount;
}

void HostedSlice::ReturnFrame(const wire::Frame& frame) {
  if (!hold_queue_.ReturnFrame(context_.now, frame, FindAccount(frame))) {
    context_.drops.Add(ShardDrop::kHoldQueueFull);
  }
}

void HostedSlice::HoldFrame(const wire::Frame& frame) {
  if (!hold_queue_.AppendFrame(context_.now, frame, FindAccount(frame))) {
    context_.drops.Add(ShardDrop::kHoldQueueFull);
    return;
  }
  ++newly_held_count_;
  context_.counters.Add(ShardCounter::kFramesHeld);
}

// The replica's disposition, or kHold if there is no link on which to relay.
Disposition HostedSlice::GetDisposition() {
  const Disposition disposition = replica_.GetDisposition(context_.now);
  return disposition == Disposition::kRelay && FindOwnerLink() == nullptr ? Disposition::kHold
                                                                          : disposition;
}

wire::Link* HostedSlice::FindOwnerLink() {
  const store::SliceRecord& record = replica_.GetRecord();
  wire::Link* link = context_.UsePeerLink(record.id, record.owner.shard);
  const bool is_up = link != nullptr && link->IsUp();
  return is_up && link->GetPeerIncarnation() == record.owner.incarnation ? link : nullptr;
}

void HostedSlice::RelayFrame(wire::Link& owner, const wire::Frame& frame) {
  if (frame.pass_count >= kMaxRelayCount) {
    context_.drops.Add(ShardDrop::kRelayLimit);
    return;
  }
  owner.ForwardFrame(frame, frame.pass_count + 1);
  context_.counters.Add(ShardCounter::kFramesRelayed);
}

Time HostedSlice::ReleaseHeldFrames() {
  if (hold_queue_.IsEmpty()) return kNever;
  const Time now = context_.now;
  const Duration max_age = context_.config.link.max_packet_age;
  const auto drop_if_expired = [&](const wire::Frame& frame) {
    if (!frame.history.IsExpired(now, max_age)) return false;
    context_.drops.Add(ShardDrop::kHoldTimeout);
    context_.outages.RecordOutage(now);
    return true;
  };
  while (!hold_queue_.IsEmpty() && drop_if_expired(hold_queue_.PeekOldestFrame())) {
    hold_queue_.RemoveOldestFrames(1);
  }

  const size_t max_count = kReleaseBatchSize + std::exchange(newly_held_count_, 0);
  if (hold_queue_.IsEmpty()) return kNever;
  const Disposition disposition = GetDisposition();
  const Time expiry_time = hold_queue_.PeekOldestFrame().history.first_arrival_time + max_age;
  if (disposition == Disposition::kHold) return expiry_time;

  if (disposition == Disposition::kRelay && hold_queue_.PeekOldestFrame().pass_count > 0) {
    const Time relay_time =
        hold_queue_.GetOldestArrival() + context_.config.link.shard_heartbeat.interval / 2;
    if (now < relay_time) return relay_time;
  }
  // A router can replay to the buddy before other links to a dead owner go down, and a copy is not
  // replayed again. So a copy waits until the owner has run after its arrival, or for a takeover.
  const Time latest_copy_arrival =
      disposition == Disposition::kRelay ? FindOwnerLink()->GetPeerActivityTime() : kNever;
  std::vector<wire::Frame> frames = hold_queue_.PeekFrames(max_count, latest_copy_arrival);
  if (frames.empty()) return expiry_time;
  const size_t released_count = frames.size();
  std::erase_if(frames, drop_if_expired);
  if (disposition == Disposition::kTranslate) {
    AnnounceRoute();
    slice_.HandleFrames(now, frames);
  } else {
    wire::Link& owner = *FindOwnerLink();
    for (const wire::Frame& frame : frames) RelayFrame(owner, frame);
  }
  hold_queue_.RemoveOldestFrames(released_count);
  return hold_queue_.IsEmpty() ? kNever : now;
}

Time HostedSlice::Poll(InputState input_state) {
  const Time now = context_.now;
  const auto get_duties = [&] {
    return std::pair(replica_.GetRole(), replica_.GetDisposition(now));
  };
  const auto [role, disposition] = get_duties();
  if (disposition == Disposition::kTranslate ||
      (disposition == Disposition::kRelay && role == replication::Role::kBuddy &&
       FindOwnerLink() != nullptr)) {
    slice_.ReportSynchronized(now);
  }

  // The replica comes last, so that it sends the records of this iteration.
  const Time deadline = std::min(
      {ReleaseHeldFrames(), slice_.Poll(now, input_state), replica_.Poll(now), PollFastSlice()});
  AnnounceRoute();
  return get_duties() == std::pair(role, disposition) ? deadline : now;
}

void HostedSlice::AnnounceRoute() {
  const std::optional<Route> route = replica_.GetRoute(context_.now);
  if (std::exchange(announced_route_, route) == route) return;
  const store::SliceRecord& record = replica_.GetRecord();
  if (!route) return context_.announcer.Withdraw(record.id);
  context_.announcer.Announce({record.id, record.prefix, route->epoch,
                               route->is_owner ? wire::RouteRole::kOwner : wire::RouteRole::kBackup,
                               static_cast<uint32_t>(route->generation)});
}

Time HostedSlice::GetOldestHeldArrival() const {
  return std::min(slice_.GetOldestHeldArrival(),
                  hold_queue_.IsEmpty() ? kNever : hold_queue_.GetOldestArrival());
}

bool HostedSlice::CanBeDestroyed() const {
  return hold_queue_.IsEmpty() && replica_.CanBeDestroyed(context_.now);
}

HostedSliceStatus HostedSlice::GetStatus(Time now) const {
  return {replica_.GetStatus(now), slice_.GetStatus(),
          announced_route_ && context_.announcer.routers().HasReadyRouter()};
}

}  // namespace shardnat::shard
