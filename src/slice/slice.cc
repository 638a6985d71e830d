#include "slice/slice.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/status.h"
#include "slice/buddy_packet_path.h"
#include "slice/fast_slice.h"
#include "slice/ownership.h"
#include "slice/session_query.h"

namespace shardnat::slice {

Slice::Slice(SliceId id, Ipv4Prefix prefix, const Settings& settings, Duration confirmation_timeout,
             Random random, Time now, SliceOutput& output, nat::FlowEventSink* flow_events,
             FastSlice& fast_slice, store::SliceKind kind)
    : random_(std::move(random)),
      flow_events_(flow_events),
      fast_slice_(fast_slice),
      context_{.id = id,
               .prefix = prefix,
               .kind = kind,
               .settings = settings,
               .confirmation_timeout = confirmation_timeout,
               .output = output,
               .translator = nat::Translator(
                   settings.nat, std::bind_front(&FastSlice::AllocateIpId, &fast_slice)),
               .outbound_reassembler = packet::Reassembler(settings.reassembly),
               .inbound_reassembler = packet::Reassembler(settings.reassembly)},
      last_poll_time_(now),
      table_(CreateTable(now)) {
  fast_slice_.PrepareChange(*table_, /*is_owner=*/false);
}

Slice::~Slice() = default;

std::unique_ptr<ReplicatedTable> Slice::CreateTable(Time now) {
  return std::make_unique<ReplicatedTable>(context_, random_.Fork(), now, flow_events_,
                                           fast_slice_);
}

absl::Status Slice::Restore(Time now, const nat::SavedTable& saved) {
  RETURN_IF_ERROR(table_->Restore(now, saved));
  // An owner adds the confirmation timeout to this time, which covers the previous process's XDP
  // program.
  table_->sessions().lifetimes().RecordUnseenPackets(now);
  restore_time_ = now;
  table_->SetHoldsSlice();
  fast_slice_.PrepareChange(*table_, /*is_owner=*/false);
  return absl::OkStatus();
}

void Slice::ReplaceTable(std::unique_ptr<ReplicatedTable> table) {
  std::swap(table_, table);
  // The owner may never ask for the restored table, because each process repeats the table ids.
  if (restore_time_) table_->sessions().lifetimes().RecordUnseenPackets(*restore_time_);
  fast_slice_.PrepareChange(*table_, /*is_owner=*/false);
  if (table->sessions().GetSessionCount() == 0) return RetireTable(std::move(table));
  table->sessions().ReleaseCapacity();
  replacement_time_ = last_poll_time_;
  SetPreviousTable(std::move(table));
}

void Slice::SetPreviousTable(std::unique_ptr<ReplicatedTable> table) {
  fast_slice_.SetPreviousTable(table.get());
  std::swap(previous_table_, table);
  if (table) RetireTable(std::move(table));
}

void Slice::RetireTable(std::unique_ptr<ReplicatedTable> table) {
  if (!table->sessions().ReleaseMemoryStep()) retired_tables_.push_back(std::move(table));
}

Time Slice::ReleaseRetiredMemory(Time now) {
  if (previous_table_ && now > replacement_time_ + kLastReportTimeout) SetPreviousTable(nullptr);
  if (retired_tables_.empty()) return kNever;
  if (retired_tables_.back()->sessions().ReleaseMemoryStep()) retired_tables_.pop_back();
  return now;
}

Time Slice::PopulateStagingMemory(Time now) {
  if (!is_staging_ || IsStagingReady()) return kNever;
  GetStreamTable().sessions().PopulateMemoryStep();
  return now;
}

void Slice::SetMap(const placement::MapPointer& map) {
  if (!map || map == context_.map || map->version() < placement::GetVersion(context_.map)) return;
  context_.map = map;
  if (ownership_) ownership_->HandleMapChange();
}

void Slice::SetTenants(const TenantTable& tenants) {
  if (tenants.SharesStorageWith(tenants_)) return;
  const TenantTable old_tenants = std::exchange(tenants_, tenants);
  if (!ownership_) return;
  TenantChanges changes = CompareTenants(old_tenants, tenants_);
  if (changes.have_timeouts_changed) ApplyTimeoutPolicy();
  ownership_->admission().quotas().SetLimits(std::move(changes.limits));
}

void Slice::SetAddressRecords(const store::ClusterState& state) {
  AddressRecords& records = context_.address_records;
  const bool has_changed = !records.pools.SharesStorageWith(state.address_pools) ||
                           !records.addresses.SharesStorageWith(state.addresses) ||
                           !records.tenants.SharesStorageWith(state.tenants);
  records = {state.address_pools, state.addresses, state.tenants, state.slices, state.revision};
  if (has_changed && ownership_) ownership_->address_policy().HandleClusterChange();
}

void Slice::SetDefaultTimeouts(const nat::IdleTimeouts& timeouts) {
  context_.settings.nat.timeouts = timeouts;
  ApplyTimeoutPolicy();
}

void Slice::ApplyTimeoutPolicy() {
  if (!ownership_) return;
  const nat::TimeoutPolicy policy = BuildTimeoutPolicy(context_.settings.nat.timeouts, tenants_);
  table_->nat().expiry().SetTimeoutPolicy(policy);
  context_.longest_timeouts = GetLongestTimeouts(policy);
}

Time Slice::Poll(Time now, InputState input_state) {
  last_poll_time_ = now;
  fast_slice_.SetSoleHolderVersion(ownership_ ? ownership_->GetSoleHolderVersion() : 0);
  fast_slice_.RecordCommitTimes(now);
  if (staging_table_) {
    staging_table_->sessions().publisher().RecordCommitTimes(now, /*can_translate=*/false);
  }
  table_->closure().EraseExpired(now);
  return std::min(
      {ownership_ ? ownership_->Poll(now, input_state) : table_->sessions().EndDueQuarantines(now),
       context_.outbound_reassembler.Poll(now), context_.inbound_reassembler.Poll(now),
       table_->CompactSavedRecords(now), ReleaseRetiredMemory(now), PopulateStagingMemory(now)});
}

bool Slice::FinishBatch(Time now) {
  fast_slice_.RecordCommitTimes(now);
  nat::SessionPublisher& publisher = table_->sessions().publisher();
  publisher.OpenFlushedSessions();
  return publisher.HasReleasedSessions();
}

bool Slice::NeedsPoll() const {
  return is_staging_ || (ownership_ && ownership_->queues().HasOtherWaiters());
}

void Slice::PrefetchTenant(TenantId tenant) const {
  if (ownership_) ownership_->PrefetchTenant(tenant);
}

void Slice::PrefetchHome(const packet::FlowKey& flow) const {
  if (const placement::PlacementMap* map = context_.map.get()) {
    map->PrefetchHome(map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address));
  }
}

void Slice::HandleDetach(VmId vm) {
  if (ownership_) table_->nat().expiry().HandleDetach(vm);
}

void Slice::HandleVmChange(VmId vm) {
  if (ownership_) ownership_->HandleVmChange(vm);
}

void Slice::ReportSynchronized(Time now, Time confirmed_time) {
  table_->sessions().ReportSynchronized(now, confirmed_time);
}

void Slice::HandlePacket(Time now, nat::Direction direction, const PacketHeader& header,
                         MutableBytes packet) {
  SHARDNAT_CHECK(ownership_);
  TransitPacket transit_packet{packet::ParsePacket(packet), header, direction};
  ownership_->packet_path().ReceivePacket(now, transit_packet);
}

bool Slice::TryHandlePacketAsBuddy(Time now, nat::Direction direction, const PacketHeader& header,
                                   MutableBytes packet) {
  TransitPacket transit_packet{packet::ParsePacket(packet), header, direction};
  return TryTranslateAsBuddy(now, context_, *table_, transit_packet);
}

void Slice::HandleMessage(Time now, tunnel::TopicHeader header, Bytes message) {
  SHARDNAT_CHECK(ownership_);
  ownership_->HandleMessage(now, header, message);
}

Time Slice::GetOldestHeldArrival() const {
  if (!ownership_) return kNever;
  const WaitQueues& queues = ownership_->queues();
  if (queues.GetOldest() == nullptr) return kNever;
  // A fragment that leaves the reassembler has no `arrival_time`.
  return std::min(queues.GetOldest()->start_time, queues.GetEarliestArrival());
}

uint32_t Slice::GetSessionCount() const { return table_->sessions().GetSessionCount(); }

SliceStatus Slice::GetStatus() const {
  const Time closure_end_time = ownership_ && table_->closure().IsClosed()
                                    ? table_->closure().GetEndTime(table_->sessions())
                                    : Time::min();
  const nat::PortAllocator& ports = table_->sessions().ports();
  nat::PortUsage usage = ports.GetUsage();
  usage.retained_count += table_->closure().CountPortsAwaitingLeases();
  return {.session_count = GetSessionCount(),
          .pending_session_count = table_->nat().logger().GetPendingCount(),
          .waiting_packet_count = ownership_ ? ownership_->queues().GetTotalCount() : 0,
          .ports = usage,
          .port_utilization = context_.IsDedicated() ? ports.GetMaxTenantUtilization()
                                                     : ports.GetUsage().GetUtilization(),
          .added_prefixes = GetAddedPrefixes(),
          .referral_count = table_->referrals().GetCount(),
          .closed_duration = std::max(closure_end_time, last_poll_time_) - last_poll_time_,
          .version_floor = table_->GetVersionFloor(),
          .refusals = context_.refusals.GetTotals(),
          .drops = context_.drops,
          .outbound_fragment_drops = context_.outbound_reassembler.GetDropCounters(),
          .inbound_fragment_drops = context_.inbound_reassembler.GetDropCounters(),
          .activity = context_.activity};
}

DeletionStep Slice::DeleteSessions(Time now, const SessionFilter& filter, nat::SessionId cursor) {
  return DeleteSessionPage(now, table_->nat(), ownership_->log(), filter, cursor);
}

replication::LogIndex Slice::GetCommitIndex() const { return ownership_->log().GetCommitIndex(); }

AddressStatus Slice::GetAddressStatus(TenantId tenant, Ipv4Address address) const {
  AddressStatus status{.is_committed = ownership_ && ownership_->address_policy().IsCommitted(),
                       .tenant_generation = table_->addresses().GetTenant(tenant).generation,
                       .drain_generation = table_->addresses().GetDrain(address).generation};
  const nat::PortAllocator& ports = table_->sessions().ports();
  for (const Ipv4Address own_address : ports.GetPortSpace().addresses()) {
    const uint32_t count = ports.CountBoundPorts(own_address);
    if (count > 0) status.session_counts.emplace_back(own_address, count);
  }
  return status;
}

SessionPage Slice::ListSessions(Time now, const SessionFilter& filter,
                                nat::SessionId cursor) const {
  return ReadSessionPage(now, table_->sessions(), filter, cursor);
}

std::vector<TenantStatus> Slice::ListTenants() const {
  std::vector<TenantId> ids = context_.refusals.ListTenants();
  for (const TenantId id : table_->sessions().ports().ListTenants()) ids.push_back(id);
  std::sort(ids.begin(), ids.end());
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<TenantStatus> tenants;
  tenants.reserve(ids.size());
  for (const TenantId id : ids) tenants.push_back(GetTenantStatus(id));
  return tenants;
}

TenantStatus Slice::GetTenantStatus(TenantId tenant) const {
  TenantStatus status{.tenant = tenant, .ports = table_->sessions().ports().GetTenantUsage(tenant)};
  context_.refusals.FillTenantStatus(status);
  return status;
}

std::optional<TenantId> Slice::FindReceivingTenant(Bytes inbound_packet) const {
  const packet::PacketView view = packet::ParsePacket(inbound_packet);
  if (!view.IsValid() || view.kind == packet::PacketKind::kFragment) return std::nullopt;
  const nat::Session* session = table_->sessions().FindByReply(view);
  return session != nullptr ? std::optional(session->tenant) : std::nullopt;
}

FlowTrace Slice::TraceFlow(Time now, const packet::FlowKey& flow) const {
  if (const nat::Session* session = table_->sessions().FindByFlow(flow)) {
    return {.session = DescribeSession(now, table_->sessions(), *session)};
  }
  if (!ownership_) return {};
  const MapVersion version = placement::GetVersion(context_.map);
  if (version < table_->GetVersionFloor()) {
    return {.refusal = Refusal::kMapUnavailable,
            .explanation = fmt::format("the slice has map version {} and waits for version {}",
                                       version, table_->GetVersionFloor())};
  }
  if (!table_->referrals().HasRecovered(flow, context_.map.get())) {
    return {.refusal = Refusal::kBuddyUnreachable,
            .explanation =
                "a reset or a forced removal has lost referrals, so the slice waits until every "
                "other slice has a buddy and has listed the sessions that were referred there"};
  }
  FlowTrace trace = ownership_->admission().TraceNewFlow(now, flow);
  trace.is_exclusive = table_->addresses().IsExclusive(flow.tenant);
  return trace;
}

void Slice::StartOwning(Time now, Epoch epoch, replication::OwnershipCause cause,
                        replication::Log& log) {
  table_->SetHoldsSlice();
  fast_slice_.PrepareChange(*table_, /*is_owner=*/true);
  if (outages_ != nullptr) table_->sessions().lifetimes().SetOutageHistory(*outages_);
  if (detaches_ != nullptr) table_->nat().expiry().SetDetachHistory(*detaches_);
  ownership_ = std::make_unique<Ownership>(now, epoch, cause, context_, *table_, log);
  if (cause == replication::OwnershipCause::kReset) table_->sessions().QuarantineAllPorts(now);
  ApplyTimeoutPolicy();
  ownership_->admission().quotas().SetLimits(CompareTenants({}, tenants_).limits);
}

void Slice::HandleCommit(Time now, replication::LogIndex commit_index) {
  ownership_->HandleCommit(now, commit_index);
}

std::unique_ptr<replication::SnapshotReader> Slice::StartSnapshot() {
  table_->rate_buckets().MarkAllUnlogged(last_poll_time_);
  return table_->StartSnapshot();
}

bool Slice::AppendDeferredRecords(Time now) {
  // The next owner would otherwise have to assume that a replaced buddy has translated packets.
  return table_->nat().logger().LogCheckpoints(now) && !fast_slice_.AwaitsLastReport();
}

void Slice::StopOwning(Time now) {
  fast_slice_.PrepareChange(*table_, /*is_owner=*/false);
  ownership_->StopOwning(now);
  ownership_.reset();
}

absl::Status Slice::ApplyRecord(Time now, Bytes record, replication::RecordPosition position) {
  return GetStreamTable().ApplyRecord(now, record, position);
}

void Slice::HandleAppliedCommit(Time /*now*/, replication::RecordPosition position) {
  GetStreamTable().nat().applier().CommitAppliedRecords(position);
}

void Slice::StartStaging(Time now) {
  is_staging_ = true;
  staging_table_ = CreateTable(now);
}

absl::Status Slice::ApplySnapshotChunk(Time now, Bytes chunk) {
  return GetStreamTable().ApplyRecord(now, chunk, /*position=*/0);
}

void Slice::ActivateStaging(Time /*now*/) {
  staging_table_->SetActivated();
  ReplaceTable(std::move(staging_table_));
}

void Slice::InstallStaging(Time /*now*/) {
  is_staging_ = false;
  GetStreamTable().SetHoldsSlice();
  if (staging_table_) return ReplaceTable(std::move(staging_table_));
  fast_slice_.PrepareChange(*table_, /*is_owner=*/false);
}

void Slice::DiscardStaging() {
  is_staging_ = false;
  staging_table_ ? RetireTable(std::move(staging_table_)) : Clear();
}

void Slice::Clear() { ReplaceTable(CreateTable(last_poll_time_)); }

}  // namespace shardnat::slice
