#include "shard/hosted_slice.h"

#include <algorithm>

#include "base/status.h"
#include "slice/wait_queues.h"
#include "store/actions.h"
#include "store/address_actions.h"
#include "store/queries.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using replication::Disposition;
using Kind = SliceInput::Kind;
using replication::Route;

// By how many entries one RunTimers() shortens the hold queue at most.
constexpr size_t kReleaseBatchSize = slice::WaitQueues::kReleaseBudget;

// A reassembled packet that needs an owner returns to the hold queue as fragments.
bool IsFragment(const SliceInput& input) {
  return input.kind != Kind::kMessage &&
         packet::ParsePacket(input.bytes).kind == packet::PacketKind::kFragment;
}

bool IsBuddy(replication::Role role) {
  return role == replication::Role::kBuddy || role == replication::Role::kPartialBuddy;
}

nat::Direction GetDirection(const SliceInput& input) {
  return input.kind == Kind::kOutboundPacket ? nat::Direction::kOutbound : nat::Direction::kInbound;
}

// An owner that has resumed has only the lease of its previous process until a confirmation.
bool CanTranslateOnlyAsBuddy(replication::Role role, Disposition disposition) {
  return IsBuddy(role) || (role == replication::Role::kOwner && disposition == Disposition::kHold);
}

}  // namespace

HostedSlice::HostedSlice(WorkerContext& context, const store::SliceRecord& record, Random random)
    : context_(context),
      hold_queue_(context.config.hold_queue_bytes),
      relay_(context, record.id),
      fast_slice_(context.data_path.tables(), context.data_path.sessions(), record.id,
                  record.prefix),
      slice_(record.id, record.prefix, context.config.slice,
             context.config.replication.GetConfirmationTimeout(), std::move(random), context.now,
             *this, context.flow_events, fast_slice_, record.kind),
      replica_(context.now, context.replicas, record, slice_) {
  slice_.SetOutageHistory(context.outages);
  slice_.SetDetachHistory(context.data_path.detaches());
  PassClusterStateToSlice();
}

absl::Status HostedSlice::Resume(const SavedHostedSlice& saved) {
  if (saved.table) RETURN_IF_ERROR(slice_.Restore(context_.now, *saved.table));
  for (const Ipv4Prefix prefix : slice_.GetAddedPrefixes()) fast_slice_.AddPrefix(prefix);
  replica_.Resume(saved.resumption);
  PublishLease();
  return absl::OkStatus();
}

bool HostedSlice::HasLease(Time now) const { return replica_.HasLease(now); }

bool HostedSlice::MayHaveLostFlows() const {
  return store::MayHaveLostFlows(*context_.cluster_state, replica_.GetRecord());
}

void HostedSlice::ReportRefusal(const packet::FlowKey& flow) {
  if (context_.observe_refusal) context_.observe_refusal(flow);
}

void HostedSlice::SendEgress(Bytes packet, tunnel::TransitHistory history) {
  constexpr uint8_t kSilentFlag = replication::UplinkReport::kSilentFlag;
  PacketOutput& output = context_.data_path.output();
  // Without the store, an owner cannot leave its slice.
  if (const store::SliceRecord& record = replica_.GetRecord();
      context_.uplink_report.HasFlag(kSilentFlag) && record.buddy) {
    const replication::PeerLink link = context_.GetPeerLink(record.id, record.buddy->shard);
    if (link.is_up && !link.uplink.HasFlag(kSilentFlag)) {
      const store::ShardRegistration& buddy =
          *context_.peers.FindRegistration(*context_.cluster_state, record.buddy->shard);
      const Time buddy_time =
          context_.UsePeerLink(record.id, buddy.id)->EstimatePeerTime(context_.now);
      return output.RelayEgress(context_.now, buddy, buddy_time, record.id, packet, history);
    }
  }
  output.SendEgress(context_.now, packet, history);
}

void HostedSlice::SendDelivery(VmId vm, TenantId tenant, Bytes packet,
                               tunnel::TransitHistory history) {
  context_.data_path.output().SendDelivery(context_.now,
                                           {vm, tenant, replica_.GetRecord().id, history}, packet);
}

void HostedSlice::SendRedirect(const tunnel::Redirect& redirect) {
  context_.data_path.output().SendMessageToVm(
      context_.now, redirect.vm, tunnel::MessageType::kRedirect, wire::EncodeRecord(redirect));
}

void HostedSlice::SendLookup(const slice::PacketHeader& header, Bytes packet) {
  std::optional<Endpoint> worker;
  // Without the store, an owner that is cut from the fabric cannot leave its slice. A router
  // forwards lookups also before it has reported its routes.
  const bool is_cut_from_fabric =
      context_.config.slice_addresses
          ? context_.uplink_report.HasFlag(replication::UplinkReport::kSilentFlag |
                                           replication::UplinkReport::kNoBgpSessionFlag)
          : !context_.announcer.HasReadyRouter() && context_.announcer.GetHealthyLinkCount() == 0;
  if (is_cut_from_fabric) {
    const store::ClusterState& state = *context_.cluster_state;
    const store::SliceRecord* record = state.slices.Find(header.slice);
    if (const store::ShardRegistration* owner =
            record == nullptr ? nullptr
                              : context_.peers.FindRegistration(state, record->owner.shard)) {
      worker = GetWorkerEndpoint(owner->endpoint, GetWorkerIndex(header.slice, owner->worker_count),
                                 SocketIndex::kPrimary);
    }
  }
  context_.data_path.output().SendToSlice(context_.now, {Kind::kOutboundPacket, header, packet},
                                          worker);
}

void HostedSlice::SendMessage(SliceId destination, tunnel::Topic topic, Bytes message) {
  context_.data_path.output().SendToSlice(
      context_.now,
      {Kind::kMessage, {.slice = destination}, message, {replica_.GetRecord().id, topic}});
}

bool HostedSlice::TryDropStalePacket(const slice::PacketHeader& header) {
  const Duration min_age = context_.data_path.vms().GetMinAge(
      context_.now, header.vm, header.marks.connection_number.move_counter, header.host_send_time);
  if (min_age <= GetMaxPacketAge() && !header.history.IsExpired(context_.now, GetMaxPacketAge())) {
    return false;
  }
  context_.drops.Add(ShardDrop::kStalePacket);
  return true;
}

std::vector<VmId> HostedSlice::ListRecentlyHeardVms() const {
  constexpr Duration kMaxSegmentLifetime = 120s;  // RFC 9293 section 3.4.2.
  return context_.data_path.vms().ListVmsHeardSince(context_.now - kMaxSegmentLifetime);
}

std::optional<tunnel::AttachmentMessage> HostedSlice::FindVmLocation(VmId vm) const {
  return context_.data_path.vms().ExportLocation(vm);
}

void HostedSlice::AdoptVmLocation(const tunnel::AttachmentMessage& location) {
  context_.data_path.vms().ImportLocation(context_.now, location);
}

void HostedSlice::SendAnnouncementAck(const tunnel::AttachmentMessage& location) {
  context_.data_path.output().SendAnnouncementAck(context_.now, replica_.GetRecord().id, location);
}

void HostedSlice::SendCloseAcks(std::span<const tunnel::CloseAck> acks) {
  context_.data_path.close_acks().QueueAcks(acks);
}

void HostedSlice::ReturnPacket(nat::Direction direction, const slice::PacketHeader& header,
                               Bytes packet) {
  const SliceInput input{
      direction == nat::Direction::kOutbound ? Kind::kOutboundPacket : Kind::kInboundPacket, header,
      packet};
  if (!hold_queue_.ReturnInput(context_.now, input, FindAccount(input))) {
    context_.drops.Add(ShardDrop::kHoldQueueFull);
  }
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

void HostedSlice::ConfirmEmptyAddress(const store::AddressRecord& record) {
  context_.replicas.store.Submit(store::PlanEmptyAddress(record));
}

void HostedSlice::ConfirmDepartedTenant(const store::TenantRecord& record) {
  context_.replicas.store.Submit(store::PlanHomeGroupDeparture(record));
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
  // At the end of a handoff this replica is still the owner, and the record names it as the buddy.
  const auto buddy = record.owner.shard == context_.config.id ? record.buddy : std::nullopt;
  return fast_slice_.Poll(context_.now, buddy, [&](Bytes message) {
    if (wire::Link* link = context_.UsePeerLink(record.id, fast_slice_.GetRequestDestination())) {
      link->SendMessage(wire::FrameType::kActivity, message);
    }
  });
}

void HostedSlice::PassClusterStateToSlice() {
  slice_.SetMap(context_.map_source.map());
  slice_.SetTenants(context_.cluster_state->tenants);
  slice_.SetAddressRecords(*context_.cluster_state);
  slice_.SetLostTimeout(store::GetLostTimeout(*context_.cluster_state));
}

bool HostedSlice::HandlePeerMessage(store::ReplicaId sender, Bytes message) {
  has_unfinished_input_ = true;
  const bool is_log_message = replica_.HandlePeerMessage(context_.now, sender, message);
  PublishLease();
  return is_log_message;
}

void HostedSlice::HandleInput(const SliceInput& input) {
  has_unfinished_input_ = true;
  if (input.relay_count == 0)
    replica_.HandleFabricInput(context_.now, input.header.history.is_copy);
  if (TryTranslateWithoutOwner(input)) return;
  const Disposition disposition =
      hold_queue_.IsEmpty() ? replica_.GetDisposition(context_.now) : Disposition::kHold;
  if (disposition == Disposition::kTranslate) {
    PassInputToSlice(input);
  } else if (disposition == Disposition::kRelay && input.relay_count == 0 &&
             OwnerRelay::CanReplay(input)) {
    relay_.RelayInput(replica_.GetRecord().owner, input);
  } else {
    HoldInput(input);
  }
}

bool HostedSlice::TryTranslateWithoutOwner(const SliceInput& input) {
  const Time now = context_.now;
  // Packets wait for a takeover for as long as that leaves the held ones time to arrive.
  const Duration takeover_timeout = context_.config.link.max_packet_age * 2 / 3;
  if (owner_silent_since_ > now - takeover_timeout || input.kind == Kind::kMessage ||
      !CanTranslateOnlyAsBuddy(replica_.GetRole(), replica_.GetDisposition(now)) ||
      now >= replica_.GetTranslationEndTime()) {
    return false;
  }
  packet_buffer_.assign(input.bytes.begin(), input.bytes.end());
  return slice_.TryHandlePacketAsBuddy(now, GetDirection(input), input.header, packet_buffer_);
}

void HostedSlice::PassInputToSlice(const SliceInput& input) {
  if (input.kind == Kind::kMessage) {
    return slice_.HandleMessage(context_.now, input.topic_header, input.bytes);
  }
  packet_buffer_.assign(input.bytes.begin(), input.bytes.end());
  slice_.HandlePacket(context_.now, GetDirection(input), input.header, packet_buffer_);
}

HoldQueue::Account HostedSlice::FindAccount(const SliceInput& input) const {
  if (input.kind == Kind::kMessage) return HoldQueue::kMessageAccount;
  if (input.kind == Kind::kOutboundPacket) return ToNumber(input.header.tenant);
  const std::optional<TenantId> tenant = slice_.FindReceivingTenant(input.bytes);
  return tenant ? ToNumber(*tenant) : HoldQueue::kUnsolicitedAccount;
}

void HostedSlice::HoldInput(const SliceInput& input) {
  if (!hold_queue_.AppendInput(context_.now, input, FindAccount(input))) {
    return context_.drops.Add(ShardDrop::kHoldQueueFull);
  }
  ++newly_held_count_;
  context_.counters.Add(ShardCounter::kFramesHeld);
}

void HostedSlice::TakeHeldInput(absl::FunctionRef<void(const SliceInput&)> handle_input) {
  for (; !hold_queue_.IsEmpty(); hold_queue_.RemoveOldest()) {
    handle_input(hold_queue_.GetOldest().input.GetView());
  }
}

Time HostedSlice::ReleaseHeldInput() {
  relay_.Poll([this](const SliceInput& copy) { HoldInput(copy); });
  if (hold_queue_.IsEmpty()) return kNever;
  const Time now = context_.now;
  const Duration max_age = context_.config.link.max_packet_age;
  const Disposition disposition = replica_.GetDisposition(now);
  size_t budget = kReleaseBatchSize + std::exchange(newly_held_count_, 0);
  for (; !hold_queue_.IsEmpty(); hold_queue_.RemoveOldest()) {
    if (budget-- == 0) return now;
    const SliceInput input = hold_queue_.GetOldest().input.GetView();
    const Time expiry_time = input.header.history.first_arrival_time + max_age;
    if (now >= expiry_time) {
      context_.drops.Add(ShardDrop::kHoldTimeout);
      context_.outages.RecordOutage(now);
    } else if (disposition == Disposition::kTranslate) {
      PassInputToSlice(input);
    } else if (IsFragment(input) || !TryTranslateWithoutOwner(input)) {
      const Time relay_time =
          disposition == Disposition::kRelay
              ? relay_.GetRelayTime(replica_.GetRecord(), input, hold_queue_.GetOldestArrival())
              : kNever;
      if (now < relay_time) return std::min(relay_time, expiry_time);
      relay_.RelayInput(replica_.GetRecord().owner, input);
    }
  }
  return kNever;
}

Time HostedSlice::RunTimers(InputState input_state) {
  const Time now = context_.now;
  const auto [role, disposition] = timer_duties_ = GetDuties();
  const bool is_owner_silent =
      CanTranslateOnlyAsBuddy(role, disposition) && (!IsBuddy(role) || FindOwnerLink() == nullptr);
  owner_silent_since_ = is_owner_silent ? std::min(owner_silent_since_, now) : kNever;
  if (disposition == Disposition::kTranslate ||
      (disposition == Disposition::kRelay && role == replication::Role::kBuddy &&
       FindOwnerLink() != nullptr && now < replica_.GetTranslationEndTime())) {
    slice_.ReportSynchronized(now, replica_.GetConfirmationTime());
  }

  return std::min({ReleaseHeldInput(), slice_.Poll(now, input_state)});
}

bool HostedSlice::NeedsControlStep() const {
  if (!has_unfinished_input_) return false;
  const Duties duties = GetDuties();
  return duties != timer_duties_ || duties.second == Disposition::kHold || !hold_queue_.IsEmpty() ||
         slice_.NeedsPoll();
}

Time HostedSlice::FinishBatch() {
  if (!has_unfinished_input_ && context_.now < log_deadline_) return log_deadline_;
  has_unfinished_input_ = slice_.FinishBatch(context_.now);
  log_deadline_ = replica_.FlushLog(context_.now);
  return has_unfinished_input_ ? context_.now : log_deadline_;
}

Time HostedSlice::PollReplica() {
  has_unfinished_input_ = false;
  log_deadline_ = kNever;
  const Time deadline = std::min({replica_.Poll(context_.now), PollFastSlice()});
  AnnounceRoute();
  return GetDuties() == timer_duties_ ? deadline : context_.now;
}

void HostedSlice::AnnounceRoute() {
  const std::optional<Route> route = replica_.GetRoute(context_.now);
  const bool has_new_prefixes = announced_prefixes_ != slice_.GetAddedPrefixes();
  if (std::exchange(announced_route_, route) == route && !has_new_prefixes) return;
  if (has_new_prefixes) {
    announced_prefixes_ = slice_.GetAddedPrefixes();
    for (const Ipv4Prefix prefix : announced_prefixes_) fast_slice_.AddPrefix(prefix);
  }
  const store::SliceRecord& record = replica_.GetRecord();
  if (!route) return context_.announcer.Withdraw(record.id);
  context_.announcer.Announce({record.id, record.prefix, route->epoch,
                               route->is_owner ? wire::RouteRole::kOwner : wire::RouteRole::kBackup,
                               static_cast<uint32_t>(route->generation), route->is_confirmed,
                               context_.config.replication.lease, announced_prefixes_,
                               route->is_partial});
}

Time HostedSlice::GetOldestHeldArrival() const {
  return std::min({slice_.GetOldestHeldArrival(), hold_queue_.GetOldestArrival(),
                   hold_queue_.GetEarliestArrival()});
}

bool HostedSlice::CanBeDestroyed() const {
  return hold_queue_.IsEmpty() && !relay_.HasCopies() && replica_.CanBeDestroyed(context_.now);
}

HostedSliceStatus HostedSlice::GetStatus(Time now) const {
  return {
      replica_.GetStatus(now), slice_.GetStatus(),
      announced_route_ && (context_.config.slice_addresses || context_.announcer.HasReadyRouter())};
}

}  // namespace shardnat::shard
