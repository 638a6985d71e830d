#include "slice/ownership.h"

#include <algorithm>
#include <functional>

#include "packet/fragmenter.h"
#include "slice/vm_locations.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

// Each shard configures its own port range.
constexpr uint64_t kMaxPortsPerAddress = 65'535;

nat::Inheritance GetInheritance(replication::OwnershipCause cause, const replication::Log& log,
                                const Settings& settings) {
  if (cause != replication::OwnershipCause::kTakeover) return nat::Inheritance::kComplete;
  // The last quarter of the timeout is a margin for transit time and clock drift.
  return log.GetInheritedLag() > settings.renewal_commit_timeout * 3 / 4
             ? nat::Inheritance::kLagging
             : nat::Inheritance::kRecent;
}

}  // namespace

Ownership::Ownership(Time now, Epoch epoch, replication::OwnershipCause cause,
                     SliceContext& context, ReplicatedTable& table, replication::Log& log)
    : context_(context),
      table_(table),
      sessions_(table.sessions()),
      log_(log),
      queues_(context.settings.max_waiting_bytes),
      emitter_(context, table),
      summary_source_(context, epoch),
      holder_scan_(context, table, log, summary_source_),
      admission_(context, epoch, log, table, queues_, emitter_, *this),
      holder_summaries_(context),
      overflow_(context, epoch, table, log, address_policy_) {
  table.StartOwning(now, GetInheritance(cause, log, context.settings), context.confirmation_timeout,
                    log, *this);
  table.sessions().flow_reporter().StartOwning(cause == replication::OwnershipCause::kTakeover);
  if (cause == replication::OwnershipCause::kReset) {
    table.closure().Close(now, epoch, log);
    table.referrals().MarkLost(log);
  }
  HandleMapChange();
}

void Ownership::StopOwning(Time now) {
  wait_limiter_.ReturnAllPackets(now);
  ReturnIncompletePackets(now, context_, emitter_);
  sessions_.publisher().ReleaseAllSessions();
  table_.StopOwning();
}

void Ownership::HandleMapChange() {
  lookups_.RaiseVersionFloor(placement::GetVersion(context_.map));
  address_policy_.HandleClusterChange();
  if (!context_.map) return;
  holder_summaries_.HandleMapChange();
  overflow_.HandleMapChange();
  quota::SliceCapacities slices;
  for (const placement::SliceEntry& entry : context_.map->slices()) {
    slices[entry.id] = entry.GetAddressCount() * kMaxPortsPerAddress;
  }
  admission_.quotas().SetMap(context_.map->version(), std::move(slices));
}

void Ownership::HandleVmChange(VmId vm) {
  if (sessions_.CountSessions(vm) > 0) LogVmLocation(context_.output, vm, log_);
}

bool Ownership::HandleAnnouncement(Bytes message) {
  const auto location = wire::DecodeRecord<tunnel::AttachmentMessage>(message);
  if (!location) return false;
  context_.output.AdoptVmLocation(*location);  // The buddy may have relayed it.
  const VmId vm = location->attachment.vm;
  if (sessions_.CountSessions(vm) == 0) {
    context_.output.SendAnnouncementAck(*location);
  } else if (log_.CanAdmit()) {  // Otherwise the host repeats it.
    announcements_.emplace_back(LogVmLocation(context_.output, vm, log_), *location);
  }
  return true;
}

bool Ownership::HasCurrentMap() const {
  return context_.map && context_.map->version() >= table_.GetVersionFloor();
}

MapVersion Ownership::GetSoleHolderVersion() const {
  const ReferralTable& referrals = table_.referrals();
  const bool is_sole_holder = HasCurrentMap() && !holder_summaries_.HasHolders() &&
                              referrals.GetCount() == 0 && !table_.addresses().HasHomeGroups() &&
                              referrals.HasRecovered(context_.map->GetLastRemovalVersion());
  return is_sole_holder ? context_.map->version() : 0;
}

Time Ownership::Poll(Time now, InputState input_state) {
  wait_limiter_.DiscardExpiredPackets(now);
  Time deadline = sessions_.EndDueQuarantines(now);
  sessions_.publisher().OpenFlushedSessions();
  if (!context_.output.HasLease(now)) return deadline;

  nat::SessionExpiry& expiry = table_.nat().expiry();
  // An owner without a buddy may have been deposed, and then no longer sees its sessions' packets.
  if (log_.HasBuddy()) {
    // No packet waits for an expiry.
    log_.AppendDeferrable([&] { deadline = std::min(deadline, expiry.RunTimers(now, emitter_)); });
    deadline = std::min(deadline, table_.nat().logger().Poll(now));
    table_.closure().ShortenWaitsAfterLeases(now, sessions_, log_);
  }
  deadline = std::min(deadline, expiry.SendQueries(now, emitter_));
  renewal_waits_.EndConfirmedWaits(now);
  if (close_notices_.SendAcks(log_.GetCommitIndex())) deadline = now;
  deadline = std::min(deadline, queues_.ReleaseDeferredPackets(now));
  deadline = std::min(deadline, admission_.Poll(now, input_state));
  deadline = std::min(deadline, address_policy_.Poll(now));
  if (HasCurrentMap()) {
    deadline = std::min(deadline, ResumeWaiters(now, WaitCause::kMap));
    deadline = std::min(deadline, admission_.quotas().Poll(now));
    table_.rate_buckets().LogChanges(now, log_);
    deadline = std::min(deadline, overflow_.Poll(now));
    if (table_.referrals().HasRecovered(context_.map->GetLastRemovalVersion())) {
      deadline = std::min(deadline, ResumeWaiters(now, WaitCause::kReferralRecovery));
      deadline = std::min(deadline, holder_scan_.Poll(now));
    }
    deadline = std::min(deadline, holder_summaries_.Poll(now));
  }
  if (const WaitingPacket* oldest = queues_.GetOldest()) {
    deadline = std::min(deadline, oldest->start_time + context_.settings.first_packet_timeout);
  }
  return sessions_.publisher().HasReleasedSessions() ? now : deadline;
}

Time Ownership::ResumeWaiters(Time now, WaitCause cause) {
  const QueueKey key{cause};
  for (int count = 0; count < WaitQueues::kReleaseBudget;) {
    if (queues_.GetCount(key) == 0) return kNever;
    queues_.PopPacket(key, [&](TransitPacket& packet) {
      count += packet::EstimateFragmentCount(packet.view);
      ProcessPacket(now, packet);
    });
  }
  return now;
}

void Ownership::HandleMessage(Time now, tunnel::TopicHeader header, Bytes message) {
  using tunnel::Topic;
  bool is_valid = false;
  if (header.topic == Topic::kSummaryRequest) {
    is_valid = summary_source_.HandleRequest(header.source, message);
  } else if (header.topic == Topic::kSummaryPage) {
    is_valid = holder_summaries_.HandlePage(header.source, message);
  } else if (header.topic == Topic::kReferral) {
    is_valid = overflow_.HandleMessage(now, header.source, message);
  } else if (header.topic == Topic::kAnnouncement) {
    is_valid = HandleAnnouncement(message);
  } else if (header.topic == Topic::kCloseNotices) {
    is_valid = close_notices_.HandleMessage(
        now, message, [&](TransitPacket& notice) { lookups_.ContinueLookup(now, notice); });
  } else if (header.topic == Topic::kQuota) {
    // Under an older map than an earlier owner's, the slice could take a former ledger's grant.
    if (context_.map && !HasCurrentMap()) return;
    is_valid = admission_.quotas().HandleMessage(now, header.source, message);
  }
  if (!is_valid) context_.drops.Add(Drop::kMalformedSliceMessage);
}

void Ownership::HandleCommit(Time now, replication::LogIndex commit_index) {
  wait_limiter_.DiscardExpiredPackets(now);
  renewal_waits_.EndCommittedWaits(now, commit_index);
  table_.nat().logger().HandleCommit(now, commit_index);
  lookups_.HandleCommit(now, commit_index);
  queues_.ReleaseCommittedPackets(now, {WaitCause::kNumberCommit}, commit_index,
                                  [this](Time release_time, TransitPacket& packet) {
                                    packet.has_passed_barrier = true;
                                    ProcessPacket(release_time, packet);
                                  });
  admission_.HandleCommit(now, commit_index);
  overflow_.HandleCommit(commit_index);
  while (!announcements_.empty() && announcements_.front().first <= commit_index) {
    context_.output.SendAnnouncementAck(announcements_.front().second);
    announcements_.pop_front();
  }
}

bool Ownership::TryRefuseLatePacket(Time now, const TransitPacket& packet) {
  if (!emitter_.IsLateFirstPacket(now, packet)) return false;
  context_.CountRefusal(packet.GetFlow(), Refusal::kBuddyUnreachable);
  return true;
}

bool Ownership::RefuseLatePackets(Time now, QueueKey key, nat::SessionId id) {
  while (const WaitingPacket* front = queues_.GetFront(key)) {
    if (front->packet.likely_session != id) return false;
    if (!TryRefuseLatePacket(now, front->packet)) return true;
    queues_.PopPacket(key, [](const TransitPacket&) {});
  }
  return false;
}

void Ownership::HandleSessionConfirmed(Time now, nat::Session& session, bool is_new) {
  const nat::SessionId id = sessions_.GetId(session);
  const QueueKey key{WaitCause::kSessionCommit, id};
  sessions_.publisher().ReleaseSession(id);
  const WaitQueues::ReleaseHandler handle = [this](Time release_time, TransitPacket& packet) {
    if (!TryRefuseLatePacket(release_time, packet)) ProcessPacket(release_time, packet);
  };
  // A new session ends if all of its SYNs are refused. A restored one may have a live flow, and so
  // may any but TCP: the buddy translates a datagram as soon as it learns of this commit.
  if (is_new && RefuseLatePackets(now, {WaitCause::kCreateCommit}, id)) {
    queues_.ReleaseFrontPacket(now, {WaitCause::kCreateCommit}, handle);
  } else if (is_new && session.protocol == packet::Protocol::kTcp &&
             !RefuseLatePackets(now, key, id)) {
    table_.nat().logger().EndSession(now, session, nat::EndReason::kAbandoned);
    return;
  }
  queues_.ReleaseAllPackets(now, key, handle);
}

void Ownership::HandleSessionRemoved(Time now, nat::SessionId id, TenantId tenant) {
  admission_.quotas().RecordEndedSession(tenant);
  sessions_.publisher().ReleaseSession(id);
  queues_.ReleaseAllPackets(
      now, {WaitCause::kSessionCommit, id},
      [this](Time release_time, TransitPacket& packet) { ProcessPacket(release_time, packet); });
}

}  // namespace shardnat::slice
