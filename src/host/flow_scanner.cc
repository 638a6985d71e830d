#include "host/flow_scanner.h"

#include <algorithm>

namespace shardnat::host {
namespace {

constexpr Duration kTick{int64_t{1} << tunnel::kCoarseTimeShift};
constexpr Duration kPassInterval = 2 * kTick;
constexpr Duration kStepInterval = 1ms;
// The bounds of one step, which keep it under about 0.2 ms.
constexpr uint32_t kMaxSkippedCount = 65'536;
constexpr uint32_t kMaxCheckedCount = 1024;
constexpr size_t kMaxNoticeCount = 128;

constexpr Duration kFirstRetryDelay = 500ms;
constexpr int kMaxRetryDoublingCount = 3;
// A VM that has ignored a RST shows it with a delayed ACK at the latest (RFC 9293 section 3.8.6.3).
constexpr Duration kMaxAckDelay = 500ms;
constexpr Duration kMaxSuspension = 10s;
// The fault that loses a notice can also keep its session beyond the idle timeout.
constexpr Duration kUnackedEntryExtension = 60s;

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

void FlowScanner::HandleAck(AttachmentKey attachment, const tunnel::CloseNotice& ack) {
  const FlowIndex index = flows_.table().FindEntry(
      {attachment, MakeTuple(ack.inside_port, {ack.remote_address, ack.remote_port}),
       static_cast<packet::Protocol>(ack.protocol)});
  if (index == kNoFlow) return;
  const FlowEntry& entry = flows_.table().GetEntry(index);
  if (entry.notice_count != 0 && entry.number == ack.connection_number) {
    flows_.EraseEntry(index);
  }
}

Time FlowScanner::Poll(Time now) {
  if (now < next_step_time_) return next_step_time_;
  SuspendNoticesAfterAbsence(now);
  if (next_index_ == 1) is_full_pass_ = std::exchange(is_full_pass_due_, false);
  FlowTable& table = flows_.table();
  const tunnel::CoarseTime tick = ToCoarseTime(now);
  const FlowIndex last_index = std::min(table.header().used_count, next_index_ + kMaxSkippedCount);
  for (uint32_t checked_count = 0; next_index_ <= last_index && checked_count < kMaxCheckedCount &&
                                   notice_count_ < kMaxNoticeCount;
       ++next_index_) {
    if (!is_full_pass_ && table.GetCheckTime(next_index_) > tick) continue;
    ++checked_count;
    if (table.GetEntry(next_index_).IsFree()) continue;
    if (const std::optional<Time> time = CheckEntry(now, next_index_)) {
      table.GetCheckTime(next_index_) =
          *time == kNever ? FlowTable::kCheckNever : ToCoarseTime(*time);
    } else {
      flows_.EraseEntry(next_index_);
    }
  }
  FlushNotices(now);
  if (next_index_ <= table.header().used_count) return next_step_time_ = now + kStepInterval;
  next_index_ = 1;
  std::erase_if(flows_.attachments(), [&](const auto& entry) {
    return entry.second.share.entry_count == 0 && !delegate_.HasAttachment(entry.first);
  });
  return next_step_time_ = now + kPassInterval;
}

std::optional<Time> FlowScanner::CheckEntry(Time now, FlowIndex index) {
  const FlowEntry& entry = flows_.table().GetEntry(index);
  FlowStore::Attachment& attachment = flows_.GetAttachment(entry.id.attachment);
  if (!delegate_.HasAttachment(entry.id.attachment)) {
    attachment.release_time = std::min(attachment.release_time, now + kReleaseDelay);
    return now < attachment.release_time ? std::optional(attachment.release_time) : std::nullopt;
  }
  attachment.release_time = kNever;
  if (!attachment.timeouts) return kNever;

  // A flow that awaits packets may seem idle only because the host was cut off.
  const FlowPhase phase = entry.GetPhase();
  const Time packet_time = ToTime(entry.last_packet_time + 1);
  const Time idle_start =
      packet_time + std::min<Duration>(outages_.GetDelay(packet_time),
                                       attachment.timeouts->outage_extension_ms * 1ms);
  const Time expiry_time = idle_start + GetIdleTimeout(*attachment.timeouts, entry.id.protocol) +
                           (entry.notice_count == 0 ? 0s : kUnackedEntryExtension);
  if (now >= expiry_time) return std::nullopt;

  const Duration timeout = GetNoticeTimeout(*attachment.timeouts, phase);
  if (timeout == 0s) return expiry_time;
  // A finished flow expects no packet, and a connect's next SYN can open another session.
  const Time timeout_start = phase == FlowPhase::kHalfClosed ? idle_start : packet_time;
  // A reply that has reached the gateway within the timeout may still be on its way here.
  const Duration delay = phase == FlowPhase::kClosed
                             ? std::max({timeout, max_packet_age_, kMaxAckDelay})
                             : timeout + max_packet_age_;
  const Time notice_time =
      std::max(timeout_start + delay, absence_end_ + std::min({absence_, delay, kMaxSuspension}));
  if (now < notice_time) return std::min(notice_time, expiry_time);
  const int doubling_count = std::min<int>(entry.notice_count, kMaxRetryDoublingCount);
  QueueNotice(index);
  return now + kFirstRetryDelay * (1 << doubling_count);
}

void FlowScanner::QueueNotice(FlowIndex index) {
  FlowEntry entry = flows_.table().GetEntry(index);
  if (entry.notice_count < UINT8_MAX) ++entry.notice_count;
  flows_.table().WriteEntry(index, entry);
  notices_[{GetVmId(entry.id.attachment), delegate_.SelectNoticeSlice(entry)}].push_back(
      MakeNotice(entry));
  ++notice_count_;
}

// Packets that waited for a stopped or paused agent are dropped, and may have shown that a flow is
// alive. Their senders back off, so they repeat them within the length of that absence.
void FlowScanner::SuspendNoticesAfterAbsence(Time now) {
  const tunnel::CoarseTime last_time =
      std::exchange(flows_.table().header().last_scan_time, ToCoarseTime(now));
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

}  // namespace shardnat::host
