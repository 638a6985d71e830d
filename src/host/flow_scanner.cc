#include "host/flow_scanner.h"

#include <algorithm>
#include <atomic>

namespace shardnat::host {
namespace {

constexpr Duration kTick{int64_t{1} << tunnel::kCoarseTimeShift};
constexpr Duration kPassInterval = 2 * kTick;
constexpr Duration kStepInterval = 1ms;
// The bounds of one step, which keep it under about 0.2 ms.
constexpr uint32_t kMaxSkippedCount = 65'536;
constexpr uint32_t kMaxQueuedCount = 2048;
constexpr uint32_t kMaxCheckedCount = 1024;
constexpr size_t kMaxNoticeCount = 128;
constexpr size_t kMaxProbedCount = 64;

constexpr Duration kFirstRetryDelay = 500ms;
static_assert(kFirstRetryDelay > tunnel::kMaxCloseAckDelay + 2 * kTick);
constexpr int kMaxRetryDoublingCount = 2;
// A VM that has ignored a RST shows it with a delayed ACK at the latest (RFC 9293 section 3.8.6.3).
constexpr Duration kMaxAckDelay = 500ms;
constexpr Duration kMaxSuspension = 10s;
// An entry that may need a notice must outlast its session, which a fault can keep beyond the idle
// timeout.
constexpr Duration kEntryExtension = 60s;

// These probes precede a notice that rests on a RST or on a missing ACK. They are sent after 1/4
// and 3/4 of the closed timeout, and within the 10 s for which conntrack keeps a reset connection.
constexpr uint8_t kConfirmingProbeCount = 2;
// The remote endpoint gets all but the first, so the VM's RST outlasts two lost answers.
constexpr uint8_t kUnansweredProbeCount = 4;
constexpr Duration kMaxProbeDelay = 2500ms;
constexpr uint8_t kMaxProbeCount = 24;
// Linux answers one keepalive in 500 ms (net.ipv4.tcp_invalid_ratelimit).
constexpr Duration kMinAnswerInterval = 500ms + 2 * kTick;
constexpr Duration kMaxSynCookieAge = 128s;
// No packet marks an entry that has come to need a probe, so each is checked at this multiple of
// the probe delay.
constexpr int kRecheckFactor = 16;

Time ToTime(tunnel::CoarseTime time) { return Time(time * kTick); }

Duration GetIdleTimeout(const tunnel::FlowTimeouts& timeouts, packet::Protocol protocol) {
  if (protocol == packet::Protocol::kTcp) return timeouts.tcp_established_ms * 1ms;
  return (protocol == packet::Protocol::kUdp ? timeouts.udp_ms : timeouts.icmp_ms) * 1ms;
}

// Returns 0 if a flow in `phase` gets no notice.
Duration GetNoticeTimeout(const tunnel::FlowTimeouts& timeouts, FlowPhase phase) {
  switch (phase) {
    case FlowPhase::kOpening:
      return timeouts.tcp_opening_ms * 1ms;
    case FlowPhase::kHalfClosed:
      return timeouts.tcp_half_closed_ms * 1ms;
    case FlowPhase::kClosed:
      return timeouts.tcp_closed_ms * 1ms;
    case FlowPhase::kAnsweredDns:
      return timeouts.answered_dns_ms * 1ms;
    case FlowPhase::kOpen:
      break;
  }
  return 0s;
}

// Returns the number of probes that precede the notice of a connection that needs any, or nothing
// if only a further answer can end it.
std::optional<uint8_t> GetProbeCountBeforeNotice(const FlowEntry& entry) {
  if (entry.GetPhase() == FlowPhase::kOpening) return kConfirmingProbeCount;
  if (!entry.tcp.IsClosed() || entry.probes.answer == ProbeAnswer::kRemoteAck) return std::nullopt;
  if (entry.probes.answer == ProbeAnswer::kReset) return kConfirmingProbeCount;
  return entry.tcp.IsClosedOnlyByRemote() ? std::nullopt : std::optional(kUnansweredProbeCount);
}

tunnel::CloseNotice MakeNotice(const FlowEntry& entry) {
  const Endpoint remote = GetRemote(entry.id.tuple);
  return {.connection_number = entry.number,
          .remote_address = remote.address,
          .inside_port = GetInsidePort(entry.id.tuple),
          .remote_port = remote.port,
          .protocol = ToNumber(entry.id.protocol)};
}

}  // namespace

void FlowScanner::SetTimeouts(AttachmentKey attachment, const tunnel::FlowTimeouts& timeouts) {
  if (std::exchange(flows_.GetAttachment(attachment).timeouts, timeouts) != timeouts) {
    CheckAllEntries();
  }
}

void FlowScanner::CloseFlows(Time now, AttachmentKey attachment) {
  flows_.GetAttachment(attachment).closing_end_time = now + kClosingDuration;
  CheckAllEntries();
}

void FlowScanner::HandleAck(AttachmentKey attachment, const tunnel::CloseNotice& ack) {
  const std::optional<FlowSnapshot> entry = flows_.FindEntry(
      {attachment, MakeTuple(ack.inside_port, {ack.remote_address, ack.remote_port}),
       static_cast<packet::Protocol>(ack.protocol)});
  if (entry && entry->notice_count != 0 && entry->number == ack.connection_number) {
    flows_.EraseEntry(*entry);
  }
}

Time FlowScanner::Poll(Time now) {
  if (now < next_step_time_) return next_step_time_;
  SuspendNoticesAfterAbsence(now);
  if (now >= next_pass_time_) QueueDueEntries(now);
  for (uint32_t checked_count = 0;
       !due_entries_.IsEmpty() && checked_count < kMaxCheckedCount &&
       notice_count_ < kMaxNoticeCount && probed_entries_.size() < kMaxProbedCount;
       ++checked_count) {
    if (const FlowIndex index = due_entries_.PopEntry(); index != kNoFlow) ScanEntry(now, index);
  }
  FlushNotices(now);
  FlushProbes(now);
  const bool has_work = !due_entries_.IsEmpty() || now >= next_pass_time_;
  return next_step_time_ = has_work ? now + kStepInterval : next_pass_time_;
}

void FlowScanner::QueueDueEntries(Time now) {
  if (next_index_ == 1) is_full_pass_ = std::exchange(is_full_pass_due_, false);
  const tunnel::CoarseTime tick = ToCoarseTime(now);
  const FlowIndex last_index = std::min(flows_.header().used_count, next_index_ + kMaxSkippedCount);
  for (uint32_t count = 0; next_index_ <= last_index && count < kMaxQueuedCount; ++next_index_) {
    const std::atomic_ref check_time(flows_.GetCheckTime(next_index_));
    if (!is_full_pass_ && check_time > tick) continue;
    ++count;
    // The next agent starts with a full pass, so the queue need not outlive this one.
    check_time = FlowCheckTimes::kNever;
    due_entries_.PushEntry(flows_.GetShareIndex(next_index_), next_index_);
  }
  if (next_index_ <= flows_.header().used_count) return;
  next_index_ = 1;
  next_pass_time_ = now + kPassInterval;
  flows_.EraseUnusedAttachments([&](AttachmentKey key) { return delegate_.HasAttachment(key); });
}

// A packet that changes the entry after the snapshot resets the check time, and makes each write
// fail.
void FlowScanner::ScanEntry(Time now, FlowIndex index) {
  const std::atomic_ref check_time(flows_.GetCheckTime(index));
  tunnel::CoarseTime marker = FlowCheckTimes::kNever;
  check_time = marker;
  FlowSnapshot entry = flows_.ReadEntry(index);
  if (entry.IsFree()) return;
  const std::optional<Time> time = CheckEntry(now, entry);
  if (!time && flows_.EraseEntry(entry)) return;
  if (time != kNever) check_time.compare_exchange_strong(marker, ToCoarseTime(time.value_or(now)));
}

std::optional<Time> FlowScanner::CheckEntry(Time now, FlowSnapshot& entry) {
  FlowStore::Attachment& attachment = flows_.GetAttachment(entry.id.attachment);
  if (!delegate_.HasAttachment(entry.id.attachment)) {
    attachment.release_time = std::min(attachment.release_time, now + kReleaseDelay);
    return now < attachment.release_time ? std::optional(attachment.release_time) : std::nullopt;
  }
  attachment.release_time = kNever;
  if (!attachment.timeouts) return kNever;

  const Time packet_time = ToTime(entry.last_packet_time + 1);
  if (now < attachment.closing_end_time && (entry.id.IsTcp() || entry.id.IsDns())) {
    const Time notice_time = packet_time + GetMinNoticeDelay();
    return now < notice_time ? notice_time : QueueNotice(now, entry);
  }

  // A flow that awaits packets may seem idle only because the host was cut off.
  const Time idle_start =
      packet_time + std::min<Duration>(outages_.GetDelay(packet_time),
                                       attachment.timeouts->outage_extension_ms * 1ms);
  const Time idle_end = idle_start + GetIdleTimeout(*attachment.timeouts, entry.id.protocol);
  const Time expiry_time =
      idle_end + (entry.id.IsTcp() || entry.notice_count != 0 ? kEntryExtension : 0s);
  if (now >= expiry_time) return std::nullopt;

  // Only the tag of a live flow may revive a dormant session.
  if (now >= idle_end && entry.id.IsTcp() &&
      std::exchange(entry.flow_tag, tunnel::kExpiredFlowTag) != tunnel::kExpiredFlowTag &&
      !flows_.ReplaceEntry(entry)) {
    return now;
  }

  const Time check_time = entry.id.IsTcp() ? std::min(now < idle_end ? idle_end : expiry_time,
                                                      CheckProbe(now, entry, *attachment.timeouts))
                                           : expiry_time;
  const FlowPhase phase = entry.GetPhase();
  const Duration timeout = GetNoticeTimeout(*attachment.timeouts, phase);
  if (timeout == 0s) return check_time;
  // A finished flow expects no packet, and a connect's next SYN can open another session.
  const Time timeout_start = phase == FlowPhase::kHalfClosed ? idle_start : packet_time;
  // A reply that has reached the gateway within the timeout may still be on its way here.
  const Duration delay = phase == FlowPhase::kClosed ? GetClosedDelay(*attachment.timeouts)
                                                     : timeout + max_packet_age_;
  Time notice_time =
      std::max(timeout_start + delay, absence_end_ + std::min({absence_, delay, kMaxSuspension}));
  if (entry.id.IsTcp() && entry.tcp.NeedsProbe() && phase != FlowPhase::kHalfClosed) {
    const std::optional<uint8_t> probe_count = GetProbeCountBeforeNotice(entry);
    if (!probe_count || entry.probes.count < *probe_count) return check_time;
    notice_time = std::max(
        notice_time, ToTime(entry.probes.last_time + 1) + GetProbeDelay(*attachment.timeouts) / 2);
  }
  if (now < notice_time) return std::min(notice_time, check_time);
  return QueueNotice(now, entry);
}

Time FlowScanner::CheckProbe(Time now, FlowSnapshot& entry, const tunnel::FlowTimeouts& timeouts) {
  SocketProbes& probes = entry.probes;
  const Duration delay = GetProbeDelay(timeouts);
  const Time packet_time = ToTime(entry.last_packet_time + 1);
  const auto get_probe_time = [&] {
    if (!entry.tcp.NeedsProbe() ||
        probes.count >= GetProbeCountBeforeNotice(entry).value_or(kMaxProbeCount)) {
      return kNever;
    }
    const Duration interval = delay * (int64_t{1} << probes.count);
    const bool was_answered = probes.count > 0 && !probes.awaits_vm;
    // A late probe leaves time for its answer.
    const Duration gap = std::max(interval / 2, was_answered ? kMinAnswerInterval : 0s);
    return std::max(packet_time + 2 * interval - delay, ToTime(probes.last_time) + gap);
  };
  if (now >= get_probe_time()) {
    // Only the remote endpoint can tell if the VM is silent. Its probes refresh the session.
    const bool is_reset_confirmed = entry.tcp.IsClosed() && probes.answer == ProbeAnswer::kReset;
    probes.awaits_remote = probes.awaits_vm && !is_reset_confirmed &&
                           entry.tcp.CanProbeRemote(now - packet_time > kMaxSynCookieAge) &&
                           now - packet_time < timeouts.tcp_established_ms * 1ms / 4;
    probes.awaits_vm = true;
    probes.last_time = ToCoarseTime(now);
    ++probes.count;
    if (!flows_.ReplaceEntry(entry)) return now;
    probed_entries_.push_back(entry);
  }
  return std::min(get_probe_time(), now + kRecheckFactor * delay);
}

// With the two ticks, the notice's send time proves that every SYN of the flow is stale.
Duration FlowScanner::GetMinNoticeDelay() const { return max_packet_age_ + 2 * kTick; }

Duration FlowScanner::GetClosedDelay(const tunnel::FlowTimeouts& timeouts) const {
  return std::max<Duration>({timeouts.tcp_closed_ms * 1ms, GetMinNoticeDelay(), kMaxAckDelay});
}

Duration FlowScanner::GetProbeDelay(const tunnel::FlowTimeouts& timeouts) const {
  return std::min(GetClosedDelay(timeouts) / 4, kMaxProbeDelay);
}

Time FlowScanner::QueueNotice(Time now, FlowSnapshot& entry) {
  const int doubling_count = std::min<int>(entry.notice_count, kMaxRetryDoublingCount);
  if (entry.notice_count < UINT8_MAX) ++entry.notice_count;
  if (!flows_.ReplaceEntry(entry)) return now;
  notices_[{GetVmId(entry.id.attachment), delegate_.SelectNoticeSlice(entry)}].push_back(
      MakeNotice(entry));
  ++notice_count_;
  return now + kFirstRetryDelay * (1 << doubling_count);
}

// Packets that the data path has left to an absent agent are dropped, and may have shown that a
// flow is alive. Their senders back off, so they repeat them within the length of that absence.
void FlowScanner::SuspendNoticesAfterAbsence(Time now) {
  const tunnel::CoarseTime last_time =
      std::exchange(flows_.header().last_scan_time, ToCoarseTime(now));
  const Duration absence = now - ToTime(last_time);
  if (last_time != 0 && absence > max_packet_age_ && absence > 2 * kPassInterval) {
    // A short absence must not end the suspension that follows a long one.
    absence_ = std::max(absence, absence_end_ + absence_ - now);
    absence_end_ = now;
  }
}

void FlowScanner::FlushNotices(Time now) {
  for (const auto& [destination, notices] : std::exchange(notices_, {})) {
    for (std::span rest(notices); !rest.empty();) {
      const size_t count = std::min(rest.size(), tunnel::kMaxCloseNoticeCount);
      delegate_.SendNotices(now, destination.first, destination.second, rest.first(count));
      rest = rest.subspan(count);
    }
  }
  notice_count_ = 0;
}

void FlowScanner::FlushProbes(Time now) {
  for (const FlowEntry& entry : probed_entries_) {
    // The tuple may have been reused while earlier probes were sent.
    std::optional<FlowSnapshot> current = flows_.FindEntry(entry.id);
    if (!current || !current->probes.awaits_vm) continue;
    // A SYN after this write has its SYN-ACK withheld, so the probe must then be sent.
    current->tcp.TrackVmProbe();
    if (!flows_.ReplaceEntry(*current)) continue;
    delegate_.SendProbe(now, entry, packet::Direction::kInbound, entry.tcp.GetVmProbe());
    if (!entry.probes.awaits_remote) continue;
    delegate_.SendProbe(now, entry, packet::Direction::kOutbound, entry.tcp.GetRemoteProbe());
  }
  probed_entries_.clear();
}

}  // namespace shardnat::host
