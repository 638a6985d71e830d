#include "slice/refusal_counter.h"

#include <algorithm>

#include "slice/overflow.h"

namespace shardnat::slice {
namespace {

// 10 MiB.
constexpr size_t kMaxPendingCount = 262'144;
constexpr int kMaxCountedPerPoll = 1024;
// By this time after a worker has finished a packet, its router has replayed it or never will.
constexpr Duration kMaxReplayDelay = 100ms;
constexpr Duration kBarrierInterval = 50ms;
// If the store had a quorum that a peer reaches, it would have confirmed the epoch by then.
constexpr int kMaxUnansweredBarrierCount = 20;

}  // namespace

bool RefusalCounter::TryDropRefusedCopy(Time now, const TransitPacket& packet) {
  // The lost replicas may have refused or admitted it, or a copy that has overtaken it. The slice
  // that refuses it next cannot know.
  if (follows_reset_ && packet.CanOpenSession() && PrecedesOwnership(packet)) {
    context_.drops.Add(Drop::kPossiblyAdmitted);
    return true;
  }
  if (packet.IsCopy() && packet.CanOpenSession()) {
    arrived_copies_.Insert(now, {ComputeFingerprint(packet)});
  }
  if (!table_.refused_packets().ContainsCopyOf(packet)) return false;
  context_.drops.Add(Drop::kAlreadyRefused);
  return true;
}

void RefusalCounter::RecordForwarding(Time now, const TransitPacket& packet) {
  if (packet.IsCopy() && packet.CanOpenSession()) {
    forwarded_copies_.Insert(now, {ComputeFingerprint(packet)});
  }
}

void RefusalCounter::RecordConfirmedMiss(Time now, const TransitPacket& packet) {
  if (packet.CanOpenSession()) missed_flows_.Insert(now, {ComputeFingerprint(packet.GetFlow())});
}

bool RefusalCounter::CanCopyBypassSlice(const TransitPacket& packet) const {
  if (holder_scan_.PrecedesPublishedMap(packet)) return true;
  if (!packet.IsRelayed()) return false;
  if (GetReferrer(packet) != nat::kNoReferrer) {
    return table_.referrals().IsRevoked(GetReferralSender(packet.header));
  }
  return (packet.header.flags & kIsReturned) != 0 ||
         missed_flows_.Contains(ComputeFingerprint(packet.GetFlow())) ||
         holder_scan_.CanCopySkipSlice(packet);
}

void RefusalCounter::RememberRefusal(Time now, const TransitPacket& packet) {
  table_.RecordRefusal(now, DescribeRefusedPacket(packet, context_.map.get()));
}

void RefusalCounter::ForgetRefusal(const TransitPacket& packet) {
  table_.refused_packets().Erase(ComputeFingerprint(packet));
}

bool RefusalCounter::TryCountCommittedRefusal(Time now, const TransitPacket& packet,
                                              Refusal reason) {
  // The owner on which the original has timed out may have counted it.
  if (packet.IsCopy() && packet.header.history.IsExpired(
                             now, context_.settings.first_packet_timeout - kCopyAdmissionMargin)) {
    context_.drops.Add(Drop::kWaitTimeout);
    return false;
  }
  const bool may_have_had_session = table_.refused_packets().ContainsEndedFlow(packet.GetFlow()) ||
                                    table_.sessions().AreAllPortsQuarantined();
  // A copy may also have gone to another slice or owner. No session is shorter than a tick.
  const bool may_have_copy = arrived_copies_.ContainsCopyOf(packet) ||
                             packet.header.history.IsExpired(now, nat::kTickDuration);
  if (may_have_had_session && may_have_copy) {
    context_.drops.Add(Drop::kPossiblyAdmitted);
    return false;
  }
  context_.CountRefusal(packet.GetFlow(), reason);
  return true;
}

void RefusalCounter::AbandonPacket(Time now, const TransitPacket& packet, Refusal refusal,
                                   Drop drop) {
  if (!packet.CanOpenSession()) return context_.drops.Add(drop);
  if (TryDropRefusedCopy(now, packet)) return;
  if (packet.IsCopy() || CanCopyBypassSlice(packet)) return context_.drops.Add(drop);
  // Unless the buddy gets the fingerprint, the copies must first become too old for admission, or
  // for translation if the flow has a session. The buddy may have one that is uncommitted here.
  const bool has_session = table_.sessions().FindByFlow(packet.GetFlow()) != nullptr;
  const Duration max_copy_age =
      context_.settings.first_packet_timeout - (has_session ? 0s : kCopyAdmissionMargin);
  const Time final_time =
      log_.CanAdmit() ? now
                      : std::min(now, packet.header.history.first_arrival_time) + max_copy_age;
  RememberRefusal(now, packet);
  AddPendingRefusal(packet, refusal, drop, final_time, /*is_remembered=*/true);
}

void RefusalCounter::ShedPacket(Time now, const TransitPacket& packet) {
  AddPendingRefusal(packet, Refusal::kOverload, Drop::kWaitQueueFull, now + kMaxReplayDelay,
                    /*is_remembered=*/false);
}

void RefusalCounter::AddPendingRefusal(const TransitPacket& packet, Refusal refusal, Drop drop,
                                       Time final_time, bool is_remembered) {
  // The previous owner may have admitted a copy of an older packet.
  if (PrecedesOwnership(packet)) return context_.drops.Add(drop);
  if (pending_refusals_.size() == kMaxPendingCount) CountOldest(/*is_confirmed=*/false);
  pending_refusals_.push_back(
      {packet.GetFlow(), refusal, drop, is_remembered, ComputeFingerprint(packet), final_time});
}

Time RefusalCounter::Poll(Time now) {
  arrived_copies_.EraseExpired(now);
  forwarded_copies_.EraseExpired(now);
  missed_flows_.EraseExpired(now);
  for (int count = 0; !pending_refusals_.empty(); ++count) {
    if (count == kMaxCountedPerPoll) return now;
    const Time final_time = pending_refusals_.front().final_time;
    if (now < final_time) return final_time;
    if (log_.GetConfirmationTime() < final_time) {
      if (last_barrier_time_ <= now - kBarrierInterval) RequestConfirmation(now);
      if (unanswered_barrier_count_ < kMaxUnansweredBarrierCount) {
        return last_barrier_time_ + kBarrierInterval;
      }
    }
    CountOldest(/*is_confirmed=*/true);
  }
  return kNever;
}

// The buddy acknowledges a barrier, and without a buddy it causes a read of the store.
void RefusalCounter::RequestConfirmation(Time now) {
  const bool is_unanswered = confirmation_time_ == log_.GetConfirmationTime() &&
                             last_barrier_time_ > now - 2 * kBarrierInterval &&
                             context_.output.HasLease(now) && context_.output.IsConnected();
  unanswered_barrier_count_ = is_unanswered ? unanswered_barrier_count_ + 1 : 0;
  confirmation_time_ = log_.GetConfirmationTime();
  last_barrier_time_ = now;
  log_.AppendBarrier();
}

void RefusalCounter::StopOwning() {
  while (!pending_refusals_.empty()) {
    CountOldest(pending_refusals_.front().final_time <= log_.GetConfirmationTime());
  }
}

void RefusalCounter::CountOldest(bool is_confirmed) {
  const PendingRefusal& pending = pending_refusals_.front();
  // A queued copy of a remembered refusal will be dropped. Any other may still be admitted.
  const RefusedPackets& copies = pending.is_remembered ? forwarded_copies_ : arrived_copies_;
  if (is_confirmed && !copies.Contains(pending.fingerprint)) {
    context_.CountRefusal(pending.flow, pending.refusal);
  } else {
    context_.drops.Add(pending.drop);
  }
  pending_refusals_.pop_front();
}

}  // namespace shardnat::slice
