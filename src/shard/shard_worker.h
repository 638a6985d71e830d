#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "base/node_core.h"
#include "replication/restore_barrier.h"
#include "shard/hosted_slice.h"
#include "shard/store_repairer.h"
#include "shard/tenant_exchange.h"
#include "shard/uplink_monitor.h"
#include "shard/worker_context.h"

namespace shardnat::shard {

// One worker thread of a shard. It keeps a HostedSlice for each slice in which it has a role, and
// dispatches frames, store results and cluster changes to them.
//
// An iteration whose input was only packets, close notices and the slices' logs visits just the
// slices that had input, and sends their output. Timers, health and reconfiguration run in a
// control step, which follows within 20 ms, and at once after any other input.
class ShardWorker final : public NodeCore, private wire::LinkHandler, private DataPath::Handler {
 public:
  using SliceTable = absl::btree_map<SliceId, std::unique_ptr<HostedSlice>>;

  // `config` must be valid, and the store must have registered `incarnation`.
  ShardWorker(const ShardConfig& config, Incarnation incarnation, int worker_index, Random random,
              const WorkerServices& services);

  // May only be the first call. Continues with the slices of this worker's previous process.
  absl::Status Resume(Time now, std::span<const SavedHostedSlice> slices);

  // Input calls.
  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // `read` passes what the kernel has left to this worker to `path`.
  void ReceiveFromFastPath(Time now, absl::FunctionRef<void(Time now, DataPath& path)> read);
  // See DataPath::ReadFirstPackets().
  bool ReadFirstPackets(Time now, InputState input_state, DataPath::FirstPacketReader read) {
    context_.now = now;
    return context_.data_path.ReadFirstPackets(now, input_state, read);
  }
  bool HasFirstPackets() const { return context_.data_path.HasFirstPackets(); }
  void HandleClusterState(Time now, store::ClusterStatePointer state);
  void HandleStoreResult(Time now, store::RequestId id, const store::TransactionResult& result);
  // Applies the routers, keys, blocked destinations and idle timeouts of a valid `config`.
  void Reload(const ShardConfig& config);
  // Takes the shard's `monitor` after each change.
  void HandleUplinkChange(const UplinkMonitor& monitor) {
    context_.data_path.SetUplinkStatus(monitor.status());
    context_.uplink_report = monitor.GetReport();
    RequestControlStep();
  }

  // Once `is_poll_over_budget` returns true for the `now` of a Poll(), that runs the timers of no
  // further slice, and asks for another iteration. The slices take turns.
  void SetPollBudget(std::function<bool(Time now)> is_poll_over_budget) {
    is_poll_over_budget_ = std::move(is_poll_over_budget);
  }
  Time Poll(Time now, InputState input_state) override;

  // Of the oldest packet that waits in a slice, mostly for a commit, or kNever.
  Time GetOldestHeldArrival() const;
  ShardStatus GetStatus(Time now) const;
  // Since the worker's start, including those of the slices that it no longer hosts.
  slice::TenantRefusals CountTenantRefusals();
  fastpath::VmWriter& GetVmWriter() { return context_.data_path.vm_writer(); }
  const policy::RuleSet& GetRules() const { return context_.rules; }
  const ShardConfig& GetConfig() const { return context_.config; }
  // Its tenants and rules include the records that peers have supplied.
  const store::ClusterStatePointer& GetClusterState() const { return context_.cluster_state; }
  // May be newer than the map of GetClusterState(). Null before the first map.
  const placement::MapPointer& GetMap() const { return context_.map_source.map(); }
  // Empty once an evacuation has finished, including the relaying that follows a handoff.
  const SliceTable& GetSlices() const { return slices_; }

 private:
  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;
  void HandleInput(const SliceInput& input) override;
  void HandleVmChange(VmId vm) override;
  const slice::Slice* FindSlice(SliceId id) const override;

  void RequestControlStep() { control_time_ = Time::min(); }
  // These three return the time of their next call.
  Time FinishBatch();
  Time RunControlStep(InputState input_state);
  Time RunSliceTimers(InputState input_state);
  void PassStoreResultToReplica(store::RequestId id, const store::TransactionResult& result);
  void HandleActivityMessage(wire::Link& link, Bytes message);
  void HandleReplicationMessage(wire::Link& link, Bytes message);
  void AnswerWitnessQuery(wire::Link& link, SliceId id, const replication::WitnessQuery& query);
  // Must be called before `state` becomes the context's.
  void RecordForks(const store::ClusterState& state);
  // Returns whether the tenants or rules of the cluster state had to be replaced.
  bool AdoptNewestTenants();
  // A worker that still works through its input is late, not silent. A whole poll would delay that
  // input further, and take the peers whose datagrams are unread for silent.
  void SendHeartbeatsDuringLongInput();
  void DistributeClusterChange();
  // For input whose slice is removed or not hosted. Restarts the lookup of an outbound packet on a
  // slice of the map if CanRestartLookup(), and otherwise counts a drop.
  void RedirectInput(const SliceInput& input);
  bool CanRestartLookup(const slice::PacketHeader& header) const;
  // Returns null if the slice is not hosted.
  HostedSlice* FindHostedSlice(SliceId id) const;
  // Returns null if the slice belongs to another worker, or no record of it is known.
  const store::SliceRecord* FindNewestRecord(SliceId id) const;
  void AddSlice(const store::SliceRecord& record);
  SliceTable::iterator RemoveSlice(SliceTable::iterator slice);

  const int worker_index_;
  Random random_;
  WorkerContext context_;
  StoreRepairer store_repairer_;
  replication::RestoreBarrier restore_barrier_;
  TenantExchange tenant_exchange_;
  SliceTable slices_;
  std::vector<HostedSlice*> slices_by_id_;  // Spares each packet a search of `slices_`.
  absl::btree_map<SliceId, store::SliceRecord> removed_slice_records_;
  // Each is the record that the store held before its current one, which does not descend from it.
  absl::btree_map<SliceId, store::SliceRecord> forked_slice_records_;
  ShardStatus removed_slice_counters_;
  slice::TenantRefusals removed_slice_refusals_;
  std::function<bool(Time now)> is_poll_over_budget_ = [](Time) { return false; };
  Time control_time_ = Time::min();  // Of the next control step.
  Time last_control_time_;
  Time silent_input_start_time_ = kNever;  // Of the first Receive() since a poll or a heartbeat.
  SliceId first_timer_slice_{};            // Where the next RunSliceTimers() starts.
};

}  // namespace shardnat::shard
