#pragma once

#include <optional>
#include <vector>

#include "replication/replica.h"
#include "shard/hold_queue.h"
#include "shard/owner_relay.h"
#include "shard/saved_shard.h"
#include "shard/worker_context.h"
#include "slice/fast_slice.h"
#include "slice/slice.h"

namespace shardnat::shard {

// One slice on one worker. It announces the replica's route, and translates, relays or holds the
// slice's input as the replica's role requires, without changing its order.
class HostedSlice final : private slice::SliceOutput {
 public:
  HostedSlice(WorkerContext& context, const store::SliceRecord& record, Random random);
  // Must be the first call. The replica continues where that of the previous process has stopped.
  absl::Status Resume(const SavedHostedSlice& saved);
  HostedSlice(const HostedSlice&) = delete;
  HostedSlice& operator=(const HostedSlice&) = delete;

  slice::Slice& slice() { return slice_; }
  const slice::Slice& slice() const { return slice_; }
  replication::Replica& replica() { return replica_; }
  const replication::Replica& replica() const { return replica_; }

  slice::FastSlice& fast_slice() { return fast_slice_; }
  // See replication::Replica::HandlePeerMessage().
  bool HandlePeerMessage(store::ReplicaId sender, Bytes message);
  // Must follow each call that changes replica().
  void PublishLease();

  bool IsRemoved() const { return replica_.GetRecord().removed; }
  // The slice must not be removed.
  void HandleInput(const SliceInput& input);
  // Empties the hold queue, in order of arrival.
  void TakeHeldInput(absl::FunctionRef<void(const SliceInput&)> handle_input);

  // Must be called when the worker's cluster state or map has changed.
  void HandleClusterChange();

  // These three return the time of their next call. The first two are the slice's part of a
  // control step, in which a late worker may omit RunTimers(). FinishBatch() sends what the input
  // has caused, and suffices for the iteration unless NeedsControlStep().
  Time RunTimers(InputState input_state);
  Time PollReplica();
  Time FinishBatch();
  bool NeedsControlStep() const;

  // Of the oldest packet that waits in the slice or for a change of role, or kNever.
  Time GetOldestHeldArrival() const;
  bool CanBeDestroyed() const;
  HostedSliceStatus GetStatus(Time now) const;

 private:
  Time GetTime() const override { return context_.now; }
  bool HasLease(Time now) const override;
  bool MayHaveLostFlows() const override;
  bool TryTakeCredit(const packet::FlowKey& flow) override {
    const bool has_credit = context_.data_path.credits().TryBorrowCredit(context_.now, flow.tenant);
    if (!has_credit) ReportRefusal(flow);
    return has_credit;
  }
  void ReportRefusal(const packet::FlowKey& flow) override;
  bool IsDenied(const packet::FlowKey& flow) const override {
    return context_.rules.IsDenied(flow);
  }
  void CountPacket(const nat::Session& session, nat::Direction direction, size_t size,
                   bool is_copy) override {
    context_.data_path.vm_writer().CountPacket(session.vm_index, direction, size, is_copy);
  }
  void SendEgress(Bytes packet, tunnel::TransitHistory history) override;
  void SendDelivery(VmId vm, TenantId tenant, Bytes packet,
                    tunnel::TransitHistory history) override;
  void SendRedirect(const tunnel::Redirect& redirect) override;
  void SendLookup(const slice::PacketHeader& header, Bytes packet) override;
  void SendMessage(SliceId destination, tunnel::Topic topic, Bytes message) override;
  Duration GetMaxPacketAge() const override { return context_.config.link.max_packet_age; }
  bool TryDropStalePacket(const slice::PacketHeader& header) override;
  std::vector<VmId> ListRecentlyHeardVms() const override;
  std::optional<tunnel::AttachmentMessage> FindVmLocation(VmId vm) const override;
  void PrefetchVmLocations(std::span<const VmId> vms) const override {
    context_.data_path.vms().PrefetchVms(vms);
  }
  void AdoptVmLocation(const tunnel::AttachmentMessage& location) override;
  void SendCloseAcks(std::span<const tunnel::CloseAck> acks) override;
  void SendAnnouncementAck(const tunnel::AttachmentMessage& location) override;
  void ReturnPacket(nat::Direction direction, const slice::PacketHeader& header,
                    Bytes packet) override;
  void RequestMap(MapVersion version) override;
  void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) override;

  using Duties = std::pair<replication::Role, replication::Disposition>;

  Duties GetDuties() const { return {replica_.GetRole(), replica_.GetDisposition(context_.now)}; }
  void ConfirmEmptyAddress(const store::AddressRecord& record) override;
  void ConfirmDepartedTenant(const store::TenantRecord& record) override;

  void PassClusterStateToSlice();
  void AnnounceRoute();
  const wire::Link* FindOwnerLink() { return relay_.FindLink(replica_.GetRecord().owner); }
  // Returns whether `input` was taken by a buddy whose takeover is overdue, as it is without etcd.
  bool TryTranslateWithoutOwner(const SliceInput& input);
  void PassInputToSlice(const SliceInput& input);
  HoldQueue::Account FindAccount(const SliceInput& input) const;
  void HoldInput(const SliceInput& input);
  Time ReleaseHeldInput();
  Time PollFastSlice();

  WorkerContext& context_;
  HoldQueue hold_queue_;
  OwnerRelay relay_;
  slice::FastSlice fast_slice_;
  slice::Slice slice_;
  replication::Replica replica_;
  std::optional<replication::Route> announced_route_;
  std::vector<Ipv4Prefix> announced_prefixes_;  // The added ones.
  bool has_unfinished_input_ = false;
  Time log_deadline_ = kNever;          // Of a FinishBatch() since the last PollReplica().
  Duties timer_duties_{};               // At the last RunTimers().
  Time owner_silent_since_ = kNever;    // As the buddy, or as an unconfirmed owner.
  std::vector<uint8_t> packet_buffer_;  // The slice translates in place.
  size_t newly_held_count_ = 0;         // Since the last RunTimers().
};

}  // namespace shardnat::shard
