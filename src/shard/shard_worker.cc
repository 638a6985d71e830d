#include "shard/shard_worker.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "base/status.h"
#include "replication/witness.h"
#include "slice/lookup.h"

namespace shardnat::shard {

using wire::FrameType;
using wire::PeerKind;

namespace {

// While a worker has input.
constexpr Duration kControlInterval = 2ms;
// After the last input. The default heartbeat comes sooner, so it needs no wakeup of its own.
constexpr Duration kMaxControlDelay = 20ms;

store::ReplicaId GetPeerReplica(const wire::Link& link) {
  return {static_cast<ShardId>(link.GetPeer().node), link.GetPeerIncarnation()};
}

}  // namespace

ShardWorker::ShardWorker(const ShardConfig& config, Incarnation incarnation, int worker_index,
                         Random random, const WorkerServices& services)
    : worker_index_(worker_index),
      random_(std::move(random)),
      context_(config, incarnation, worker_index, random_.Fork(), services, *this, *this,
               std::bind_front(&ShardWorker::PassStoreResultToReplica, this)),
      store_repairer_(services.store, random_.Fork()),
      tenant_exchange_(context_) {}

absl::Status ShardWorker::Resume(Time now, std::span<const SavedHostedSlice> slices) {
  context_.now = now;
  for (const SavedHostedSlice& slice : slices) {
    const store::SliceRecord& record = slice.resumption.saved.record;
    AddSlice(record);
    RETURN_IF_ERROR(slices_.at(record.id)->Resume(slice));
  }
  context_.data_path.ApplyDestinationFilter();
  return absl::OkStatus();
}

void ShardWorker::Receive(Time now, std::span<const Datagram> datagrams) {
  context_.now = now;
  SendHeartbeatsDuringLongInput();
  for (const Datagram& datagram : datagrams) {
    if (tunnel::IsTunnelDatagram(datagram.bytes)) {
      context_.data_path.ReceiveDatagram(now, datagram);
    } else {
      context_.links.Receive(now, {&datagram, 1});
    }
  }
}

void ShardWorker::SendHeartbeatsDuringLongInput() {
  const Time now = context_.now;
  silent_input_start_time_ = std::min(silent_input_start_time_, now);
  if (now - silent_input_start_time_ < context_.config.link.shard_heartbeat.GetTimeout() / 2)
    return;
  silent_input_start_time_ = now;
  context_.data_path.ReportProgress(now, context_.links.GetWorkerSlowdown(now));
  context_.links.SendHeartbeats(now);
}

void ShardWorker::ReceiveFromFastPath(Time now, absl::FunctionRef<void(Time, DataPath&)> read) {
  context_.now = now;
  read(now, context_.data_path);
}

const slice::Slice* ShardWorker::FindSlice(SliceId id) const {
  const HostedSlice* slice = FindHostedSlice(id);
  return slice != nullptr ? &slice->slice() : nullptr;
}

void ShardWorker::HandleInput(const SliceInput& input) {
  if (input.kind == SliceInput::Kind::kMessage &&
      input.topic_header.topic != tunnel::Topic::kCloseNotices) {
    RequestControlStep();
  }
  if (input.kind == SliceInput::Kind::kMessage &&
      input.topic_header.topic == tunnel::Topic::kTenantRecords) {
    tenant_exchange_.HandleSliceMessage(input);
    if (AdoptNewestTenants()) DistributeClusterChange();
  } else if (HostedSlice* slice = FindHostedSlice(input.header.slice);
             slice != nullptr && !slice->IsRemoved()) {
    slice->HandleInput(input);
  } else {
    RedirectInput(input);
  }
}

bool ShardWorker::CanRestartLookup(const slice::PacketHeader& header) const {
  if (GetMap() == nullptr || header.hop_count >= slice::kMaxHopCount) return false;
  if (const HostedSlice* slice = FindHostedSlice(header.slice)) return slice->IsRemoved();
  const store::SliceRecord* record = FindNewestRecord(header.slice);
  if (record != nullptr && record->removed) return true;
  // A BGP fabric sends this shard the packets of every slice without a route, whose removal it may
  // not have seen. If the slice is only down, the new lookup returns here once and is dropped.
  if (!context_.config.slice_addresses) return false;
  return header.hop_count == 0 || header.map_version == 0 ||
         (header.map_version < GetMap()->version() && GetMap()->FindSlice(header.slice) == nullptr);
}

void ShardWorker::RedirectInput(const SliceInput& input) {
  const slice::PacketHeader& header = input.header;
  if (input.kind != SliceInput::Kind::kOutboundPacket || !CanRestartLookup(header)) {
    return context_.drops.Add(ShardDrop::kUnknownSlice);
  }
  // All fragments of a datagram must meet on one slice. If that slice has no route either, the next
  // attempt selects another.
  const auto& slices = GetMap()->slices();
  const uint64_t hash = MixBits(MixBits(ToNumber(header.vm)) + header.hop_count);
  SliceInput redirected = input;
  // No map has version 0, so the receiver starts the lookup again. The packet counts as relayed, so
  // the slice that translates it corrects the host's cached slice.
  redirected.header = {.vm = header.vm,
                       .tenant = header.tenant,
                       .slice = slices[hash % slices.size()].id,
                       .hop_count = static_cast<uint8_t>(header.hop_count + 1),
                       .history = header.history,
                       .marks = header.marks,
                       .host_send_time = header.host_send_time};
  redirected.relay_count = 0;
  context_.data_path.output().SendToSlice(context_.now, redirected);
}

void ShardWorker::HandleVmChange(VmId vm) {
  RequestControlStep();
  for (const auto& [id, slice] : slices_) slice->slice().HandleVmChange(vm);
}

void ShardWorker::HandleActivityMessage(wire::Link& link, Bytes message) {
  const auto slice =
      slices_.find(slice::FastSlice::ParseSliceId(message).value_or(tunnel::kAnySlice));
  if (slice == slices_.end()) return;
  const store::ReplicaId sender = GetPeerReplica(link);
  const auto reply = [&](Bytes bytes) { link.SendMessage(FrameType::kActivity, bytes); };
  if (!slice->second->fast_slice().HandleMessage(context_.now, sender, message, reply)) {
    context_.replicas.counters.Add(replication::Counter::kInvalidMessage);
  }
}

void ShardWorker::OnFrame(Time /*now*/, wire::Link& link, const wire::Frame& frame) {
  const bool is_from_shard = link.GetPeer().kind == PeerKind::kShard;
  if (frame.type == FrameType::kReplication && is_from_shard) {
    return HandleReplicationMessage(link, frame.body);
  }
  RequestControlStep();
  if (frame.type == FrameType::kActivity && is_from_shard) {
    HandleActivityMessage(link, frame.body);
  } else if (frame.type == FrameType::kStoreRelay && is_from_shard) {
    if (!context_.store_relay.HandleMessage(link, frame.body)) {
      context_.replicas.counters.Add(replication::Counter::kInvalidMessage);
    }
  } else if (frame.type == FrameType::kTenantRecords && is_from_shard) {
    tenant_exchange_.HandleLinkMessage(link, frame.body);
    if (AdoptNewestTenants()) DistributeClusterChange();
  } else if (frame.type == FrameType::kMapRequest) {
    context_.map_source.HandleRequest(link, frame.body);
  } else if (frame.type != FrameType::kMapChunk || !is_from_shard) {
    context_.drops.Add(ShardDrop::kForbiddenFrame);
  } else if (context_.map_source.HandleChunk(context_.now, frame.body)) {
    context_.counters.Add(ShardCounter::kMapsPulledFromPeer);
    DistributeClusterChange();
  }
}

void ShardWorker::HandleReplicationMessage(wire::Link& link, Bytes message) {
  const SliceId id = replication::ParseSliceId(message).value_or(tunnel::kAnySlice);
  if (const auto query = replication::ParseWitnessQuery(message)) {
    return AnswerWitnessQuery(link, id, *query);
  }
  if (FindHostedSlice(id) == nullptr) {
    if (const store::SliceRecord* record = FindNewestRecord(id)) AddSlice(*record);
  }
  if (HostedSlice* slice = FindHostedSlice(id)) {
    if (!slice->HandlePeerMessage(GetPeerReplica(link), message)) RequestControlStep();
  } else {
    context_.drops.Add(ShardDrop::kUnknownSlice);
  }
}

void ShardWorker::AnswerWitnessQuery(wire::Link& link, SliceId id,
                                     const replication::WitnessQuery& query) {
  const auto slice = slices_.find(id);
  const store::SliceRecord* record =
      slice != slices_.end() ? &slice->second->replica().GetRecord() : FindNewestRecord(id);
  const auto send_message = [&](const replication::Message& message) {
    replication::EncodeMessage(
        id, message, [&](Bytes bytes) { link.SendMessage(FrameType::kReplication, bytes); });
  };
  replication::WitnessReport report =
      replication::AnswerWitnessQuery(context_, id, query, record ? record->generation : 0);
  // See FailureDetector::VerifySwap().
  if (query.owner == GetPeerReplica(link)) {
    report.knows_later_record |= record != nullptr && HasReplacedOwner(*record, query);
    const auto fork = forked_slice_records_.find(id);
    const store::ReplicaId self = context_.replicas.self;
    // A replica of the fork has either kept it as `record`, or accepted the swap.
    if (fork != forked_slice_records_.end() && HasReplacedOwner(fork->second, query) &&
        fork->second.owner != self && fork->second.buddy != self) {
      report.knows_later_record = true;
      send_message(replication::RecordNotice{fork->second});
    }
  }
  send_message(report);
}

void ShardWorker::RecordForks(const store::ClusterState& state) {
  state.slices.VisitChangesSince(
      context_.cluster_state->slices,
      [&](const store::SliceRecord* previous, const store::SliceRecord* current) {
        if (previous == nullptr || current == nullptr) return;
        if (IsNewer(*current, *previous) && !MayDescendFrom(*current, *previous)) {
          forked_slice_records_[current->id] = *previous;
        } else if (current->epoch != previous->epoch ||
                   current->generation != previous->generation) {
          forked_slice_records_.erase(current->id);
        }
      });
}

void ShardWorker::OnLinkChange(Time /*now*/, wire::Link& link) {
  RequestControlStep();
  if (link.GetPeer().kind != PeerKind::kRouter) return;
  context_.announcer.HandleLinkChange(link);
}

HostedSlice* ShardWorker::FindHostedSlice(SliceId id) const {
  return ToNumber(id) < slices_by_id_.size() ? slices_by_id_[ToNumber(id)] : nullptr;
}

void ShardWorker::HandleClusterState(Time now, store::ClusterStatePointer state) {
  context_.now = now;
  const bool have_slices_changed = !state->slices.SharesStorageWith(context_.cluster_state->slices);
  if (have_slices_changed) {
    RecordForks(*state);
    context_.saturation.HandleClusterChange(now, *context_.cluster_state, *state);
  }
  context_.cluster_state = std::move(state);
  context_.data_path.HandleClusterState(now, *context_.cluster_state);
  tenant_exchange_.source().SetStoredTables(*context_.cluster_state);
  AdoptNewestTenants();
  context_.map_source.SetStoredMap(context_.cluster_state->map);
  DistributeClusterChange();
  if (!have_slices_changed) return;
  for (const auto& [id, stored_record] : context_.cluster_state->slices) {
    if (!replication::NeedsReplica(stored_record, context_.config.id) || slices_.contains(id)) {
      continue;
    }
    if (const store::SliceRecord* record = FindNewestRecord(id)) AddSlice(*record);
  }
}

bool ShardWorker::AdoptNewestTenants() {
  const store::ClusterStatePointer newest =
      tenant_exchange_.source().ApplyNewestRecords(context_.cluster_state);
  return std::exchange(context_.cluster_state, newest) != newest;
}

void ShardWorker::DistributeClusterChange() {
  RequestControlStep();
  context_.rules.SetTable(context_.cluster_state->rules);
  context_.data_path.SetTenants(context_.cluster_state->tenants);
  if (const placement::MapPointer& map = GetMap()) {
    std::vector<SliceId> slices;
    for (const placement::SliceEntry& slice : map->slices()) slices.push_back(slice.id);
    context_.announcer.SetMap(map->version(), std::move(slices));
  }
  for (const auto& [id, slice] : slices_) slice->HandleClusterChange();
}

void ShardWorker::HandleStoreResult(Time now, store::RequestId id,
                                    const store::TransactionResult& result) {
  RequestControlStep();
  context_.now = now;
  if (!store_repairer_.HandleStoreResult(id)) context_.store_relay.HandleStoreResult(id, result);
}

void ShardWorker::PassStoreResultToReplica(store::RequestId id,
                                           const store::TransactionResult& result) {
  for (const auto& [slice_id, slice] : slices_) {
    if (slice->replica().HandleStoreResult(context_.now, id, result)) return slice->PublishLease();
  }
}

const store::SliceRecord* ShardWorker::FindNewestRecord(SliceId id) const {
  if (GetWorkerIndex(id, context_.config.worker_count) != worker_index_) return nullptr;
  const store::SliceRecord* stored = context_.cluster_state->slices.Find(id);
  const auto remembered = removed_slice_records_.find(id);
  if (remembered == removed_slice_records_.end()) return stored;
  return stored != nullptr && replication::IsNewer(*stored, remembered->second)
             ? stored
             : &remembered->second;
}

void ShardWorker::AddSlice(const store::SliceRecord& record) {
  RequestControlStep();
  slices_[record.id] = std::make_unique<HostedSlice>(context_, record, random_.Fork());
  slices_by_id_.resize(std::max<size_t>(slices_by_id_.size(), ToNumber(record.id) + 1));
  slices_by_id_[ToNumber(record.id)] = slices_[record.id].get();
}

ShardWorker::SliceTable::iterator ShardWorker::RemoveSlice(SliceTable::iterator slice) {
  context_.announcer.Withdraw(slice->first);
  removed_slice_records_[slice->first] = slice->second->replica().GetRecord();
  AddSliceCounters(slice->second->slice().GetStatus(), removed_slice_counters_);
  slice->second->slice().refusals().AddTenantCounts(removed_slice_refusals_);
  slices_by_id_[ToNumber(slice->first)] = nullptr;
  return slices_.erase(slice);
}

void ShardWorker::Reload(const ShardConfig& config) {
  RequestControlStep();
  context_.links.SetKeys(config.cluster_keys);
  context_.announcer.SetRouters(config.routers);
  context_.config.routers = config.routers;
  context_.config.cluster_keys = config.cluster_keys;
  context_.config.blocked_destinations = config.blocked_destinations;
  context_.data_path.Reload();
  context_.config.slice.nat.timeouts = config.slice.nat.timeouts;
  for (const auto& [id, slice] : slices_) {
    slice->slice().SetDefaultTimeouts(config.slice.nat.timeouts);
  }
}

Time ShardWorker::RunSliceTimers(InputState input_state) {
  Time deadline = kNever;
  auto entry = slices_.lower_bound(std::exchange(first_timer_slice_, {}));
  for (size_t count = 0; count < slices_.size(); ++count, ++entry) {
    if (entry == slices_.end()) entry = slices_.begin();
    if (count > 0 && is_poll_over_budget_(context_.now)) {
      first_timer_slice_ = entry->first;
      return context_.now;
    }
    deadline = std::min(deadline, entry->second->RunTimers(input_state));
  }
  return deadline;
}

Time ShardWorker::Poll(Time now, InputState input_state) {
  context_.now = now;
  silent_input_start_time_ = kNever;
  context_.links.RunTimers(now, input_state);
  const int slowdown = context_.links.GetWorkerSlowdown(now);
  context_.data_path.ReportProgress(now, slowdown);
  context_.data_path.hosts().monitor().SetWorkerSlowdown(slowdown);
  // While this worker loses input, the silence of a flow or of a host proves nothing.
  const bool is_saturated = context_.links.IsWorkerSaturated(now);
  if (is_saturated) context_.outages.RecordOutage(now);
  context_.data_path.hosts().monitor().SetWorkerSaturated(is_saturated ||
                                                          context_.saturation.IsCongested(now));

  const Time tick_time = GetNextMultiple(last_control_time_, kControlInterval);
  Time deadline = kNever;
  if (now >= std::min(control_time_, tick_time) ||
      std::ranges::any_of(slices_,
                          [](const auto& entry) { return entry.second->NeedsControlStep(); })) {
    last_control_time_ = now;
    control_time_ = kNever;
    const Time next_time = RunControlStep(input_state);  // It may request another.
    control_time_ = std::min(control_time_, next_time);
  } else {
    deadline = std::min(FinishBatch(), last_control_time_ + kMaxControlDelay);
  }
  // New flows wait for the links' datagrams, and nothing waits for most of the data path's.
  deadline = std::min(deadline, context_.links.Flush(now));
  return std::min({deadline, context_.data_path.Poll(now, input_state, GetOldestHeldArrival()),
                   std::max(control_time_, now)});
}

Time ShardWorker::GetOldestHeldArrival() const {
  Time arrival = kNever;
  for (const auto& [id, slice] : slices_)
    arrival = std::min(arrival, slice->GetOldestHeldArrival());
  return arrival;
}

Time ShardWorker::FinishBatch() {
  Time deadline = kNever;
  for (const auto& [id, slice] : slices_) deadline = std::min(deadline, slice->FinishBatch());
  return deadline;
}

Time ShardWorker::RunControlStep(InputState input_state) {
  const Time now = context_.now;
  context_.AssessPaths();
  Time deadline = context_.data_path.detaches().Poll(now, [&](VmId vm) {
    for (const auto& [id, slice] : slices_) slice->slice().HandleDetach(vm);
  });
  deadline = std::min(
      deadline, restore_barrier_.Poll(now, context_.replicas, static_cast<SliceId>(worker_index_)));
  deadline = std::min(deadline, RunSliceTimers(input_state));
  for (auto entry = slices_.begin(); entry != slices_.end();) {
    HostedSlice& slice = *entry->second;
    deadline = std::min(deadline, slice.PollReplica());
    if (slice.IsRemoved()) slice.TakeHeldInput(std::bind_front(&ShardWorker::RedirectInput, this));
    entry = slice.CanBeDestroyed() ? RemoveSlice(entry) : std::next(entry);
  }
  context_.announcer.ExportChanges();

  const store::ClusterState& state = *context_.cluster_state;
  const replication::Settings& settings = context_.config.replication;
  deadline = std::min(deadline, context_.map_source.Poll(now, state));
  deadline = std::min(deadline, tenant_exchange_.Poll(slices_));
  if (worker_index_ == 0) {
    deadline = std::min(deadline, store_repairer_.Poll(now, state, settings.store_retry_interval));
  }
  deadline = std::min(deadline, context_.store_relay.Poll(now, state));
  context_.data_path.RunTimers(now);
  context_.peers.MaintainLinks(now - settings.GetConfirmationTimeout(), state);
  return deadline;
}

slice::TenantRefusals ShardWorker::CountTenantRefusals() {
  slice::TenantRefusals refusals = removed_slice_refusals_;
  for (const auto& [id, hosted] : slices_) hosted->slice().refusals().AddTenantCounts(refusals);
  for (const auto& [tenant, count] : context_.data_path.credits().refusal_counts()) {
    refusals[tenant].Add(slice::Refusal::kOverload, count);
  }
  return refusals;
}

ShardStatus ShardWorker::GetStatus(Time now) const {
  ShardStatus status = removed_slice_counters_;
  status.map_version = placement::GetVersion(GetMap());
  status.has_healthy_router =
      context_.config.slice_addresses || context_.announcer.GetHealthyLinkCount() > 0;
  status.store_access = context_.store_relay.access();
  status.links = context_.links.GetStatus();
  // Every reason is listed, also on a worker that has had no slice.
  Counters<slice::Refusal>().AddTo(status.refusals);
  context_.drops.AddTo(status.drops);
  context_.counters.AddTo(status.counters);
  context_.data_path.AddToStatus(status);
  context_.replicas.counters.AddTo(status.counters);
  for (const auto& [id, slice] : slices_) {
    AddSliceCounters(status.slices.emplace_back(slice->GetStatus(now)).slice, status);
  }
  return status;
}

}  // namespace shardnat::shard
