#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/node_core.h"
#include "base/random.h"
#include "nat/flow_event.h"
#include "replication/replicated_state.h"
#include "slice/replicated_table.h"
#include "slice/slice_context.h"
#include "slice/slice_status.h"
#include "slice/tenant_policy.h"

namespace shardnat::slice {

class FastSlice;
class Ownership;

// One replica of a slice: its sessions in every role, and an Ownership while it is the owner.
// A replication::Replica changes the role through the ReplicatedState interface.
class Slice final : public replication::ReplicatedState {
 public:
  // `settings` must be valid, and `confirmation_timeout` is that of replication::Settings.
  // `output`, `fast_slice` and `flow_events`, which may be null, must outlive the slice.
  Slice(SliceId id, Ipv4Prefix prefix, const Settings& settings, Duration confirmation_timeout,
        Random random, Time now, SliceOutput& output, nat::FlowEventSink* flow_events,
        FastSlice& fast_slice, store::SliceKind kind = store::SliceKind::kNative);
  ~Slice() override;

  // Fills the empty table with that of the previous process.
  absl::Status Restore(Time now, const nat::SavedTable& saved);

  // In every role. The first three are cheap if nothing has changed.

  // Ignores a null `map` and one with an older version than the current one.
  void SetMap(const placement::MapPointer& map);
  void SetTenants(const TenantTable& tenants);
  void SetAddressRecords(const store::ClusterState& state);
  void SetLostTimeout(Duration timeout) {
    context_.lost_timeout = std::min<Duration>(timeout, nat::kMaxTimeout);
  }
  // Applies to existing sessions too. `timeouts` must be valid.
  void SetDefaultTimeouts(const nat::IdleTimeouts& timeouts);

  // Call it after the input and before the replica sends its log. Returns the time of the next
  // call.
  Time Poll(Time now, InputState input_state);
  // Unless NeedsPoll(), this may replace Poll() in an iteration, and Poll() follow a few
  // milliseconds later. Returns whether the next iteration must call one of them too.
  bool FinishBatch(Time now);
  bool NeedsPoll() const;
  const nat::SessionTable& sessions() const { return table_->sessions(); }
  // These two start loading what the admission of a flow reads, apart from the sessions().
  void PrefetchTenant(TenantId tenant) const;
  void PrefetchHome(const packet::FlowKey& flow) const;
  // Must precede StartOwning(). `outages` must outlive the slice.
  void SetOutageHistory(const OutageHistory& outages) { outages_ = &outages; }
  void SetDetachHistory(const nat::DetachHistory& detaches) { detaches_ = &detaches; }  // Likewise.
  // See nat::SessionExpiry::HandleDetach().
  void HandleDetach(VmId vm);
  // Call it when SliceOutput::FindVmLocation() has changed for `vm`.
  void HandleVmChange(VmId vm);
  // See nat::SessionTable::ReportSynchronized().
  void ReportSynchronized(Time now, Time confirmed_time);

  // Only as an owner with a lease. `packet` is untrusted, and is translated in place.
  void HandlePacket(Time now, nat::Direction direction, const PacketHeader& header,
                    MutableBytes packet);
  void HandleMessage(Time now, tunnel::TopicHeader header, Bytes message);
  // See DeleteSessionPage().
  DeletionStep DeleteSessions(Time now, const SessionFilter& filter, nat::SessionId cursor);
  replication::LogIndex GetCommitIndex() const;
  // Only as a buddy with a lease. See TryTranslateAsBuddy().
  bool TryHandlePacketAsBuddy(Time now, nat::Direction direction, const PacketHeader& header,
                              MutableBytes packet);

  // The arrival of the oldest packet that waits, or kNever.
  Time GetOldestHeldArrival() const;

  // Queries, in every role.
  uint32_t GetSessionCount() const;
  SliceStatus GetStatus() const;
  const std::vector<Ipv4Prefix>& GetAddedPrefixes() const {
    return table_->addresses().added_prefixes();
  }
  AddressStatus GetAddressStatus(TenantId tenant, Ipv4Address address) const;
  // See ReadSessionPage().
  SessionPage ListSessions(Time now, const SessionFilter& filter, nat::SessionId cursor) const;
  // The tenants that hold a port or have had a refusal, sorted by id.
  std::vector<TenantStatus> ListTenants() const;
  const RefusalStatistics& refusals() const { return context_.refusals; }
  TenantStatus GetTenantStatus(TenantId tenant) const;
  // Returns the tenant of the session that would translate the untrusted `inbound_packet`, if any.
  std::optional<TenantId> FindReceivingTenant(Bytes inbound_packet) const;
  // Predicts a refusal only as owner.
  FlowTrace TraceFlow(Time now, const packet::FlowKey& flow) const;

  void StartOwning(Time now, Epoch epoch, replication::OwnershipCause cause,
                   replication::Log& log) override;
  void HandleCommit(Time now, replication::LogIndex commit_index) override;
  void SetStaleLease(replication::StaleLease lease) override {
    table_->sessions().lifetimes().SetStaleLease(lease.replacement_time, lease.end_time,
                                                 lease.last_return_time, lease.max_duration);
  }
  void HandleBuddyReplacement(Time now) override {
    table_->nat().logger().RevokeUncommittedDeletes(now);
  }
  void RepeatUncommittedSessions(Time now) override {
    table_->nat().logger().RepeatUncommittedSessions(now);
  }
  std::unique_ptr<replication::SnapshotReader> StartSnapshot() override;
  bool AppendDeferredRecords(Time now) override;
  void StopOwning(Time now) override;
  absl::Status ApplyRecord(Time now, Bytes record, replication::RecordPosition position) override;
  void HandleAppliedCommit(Time now, replication::RecordPosition position) override;
  void PrefetchRecords(std::span<const Bytes> records) const override {
    GetStreamTable().PrefetchRecords(records);
  }
  void StartStaging(Time now) override;
  bool IsStagingReady() const override { return GetStreamTable().sessions().IsPopulated(); }
  absl::Status ApplySnapshotChunk(Time now, Bytes chunk) override;
  void ActivateStaging(Time now) override;
  void InstallStaging(Time now) override;
  void DiscardStaging() override;
  void Clear() override;
  void SaveReplica(Bytes replica) override { fast_slice_.SaveReplica(replica); }
  void SaveRecord(Bytes record) override { table_->SaveRecord(context_.output.GetTime(), record); }

  // The table to which the owner's records and chunks apply.
  ReplicatedTable& GetStreamTable() const { return staging_table_ ? *staging_table_ : *table_; }
  bool HasWholeTable() const { return table_->holds_slice(); }

 private:
  std::unique_ptr<ReplicatedTable> CreateTable(Time now);
  // Destroying a full table takes milliseconds, so Poll() frees a retired one in steps.
  void RetireTable(std::unique_ptr<ReplicatedTable> table);
  void ReplaceTable(std::unique_ptr<ReplicatedTable> table);
  void SetPreviousTable(std::unique_ptr<ReplicatedTable> table);
  Time ReleaseRetiredMemory(Time now);
  Time PopulateStagingMemory(Time now);
  void ApplyTimeoutPolicy();

  Random random_;
  nat::FlowEventSink* flow_events_;
  FastSlice& fast_slice_;
  const OutageHistory* outages_ = nullptr;
  const nat::DetachHistory* detaches_ = nullptr;
  SliceContext context_;
  TenantTable tenants_;
  Time last_poll_time_;
  std::unique_ptr<ReplicatedTable> table_;
  bool is_staging_ = false;                         // A snapshot is arriving.
  std::unique_ptr<ReplicatedTable> staging_table_;  // Meanwhile, unless it has become `table_`.
  // The table before `table_`, while the owner may still need its last activity report.
  std::unique_ptr<ReplicatedTable> previous_table_;
  Time replacement_time_;
  std::optional<Time> restore_time_;
  std::vector<std::unique_ptr<ReplicatedTable>> retired_tables_;
  std::unique_ptr<Ownership> ownership_;  // Null unless this replica is the owner.
};

}  // namespace shardnat::slice
