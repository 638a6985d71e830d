#include "slice/close_notices.h"

#include "absl/container/inlined_vector.h"
#include "packet/special_address.h"
#include "slice/vm_locations.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

using tunnel::CloseNotice;

bool IsValidNotice(const CloseNotice& notice) {
  return notice.protocol == ToNumber(packet::Protocol::kTcp) ||
         notice.protocol == ToNumber(packet::Protocol::kUdp);
}

packet::FlowKey GetFlow(const tunnel::AttachmentMessage& sender, const CloseNotice& notice) {
  return {sender.attachment.tenant,
          static_cast<packet::Protocol>(notice.protocol),
          {sender.inside_address, notice.inside_port},
          {notice.remote_address, notice.remote_port}};
}

}  // namespace

std::optional<CloseNotice> ReadCloseNotice(const TransitPacket& packet) {
  if (!packet.IsOutbound() || !packet::IsIcmpError(packet.view, packet::IcmpError::kCloseNotice)) {
    return std::nullopt;
  }
  return wire::DecodeRecord<CloseNotice>(packet::GetFlowMessageBody(packet.view));
}

bool CloseNotices::HandleMessage(Time now, Bytes message, LookupStarter start_lookup) {
  const auto sender = wire::DecodeRecord<tunnel::AttachmentMessage>(message);
  if (!sender) return false;
  const Bytes body = message.subspan(sizeof(*sender));
  const size_t count = body.size() / sizeof(CloseNotice);
  if (body.size() % sizeof(CloseNotice) != 0 || count > tunnel::kMaxCloseNoticeCount) return false;
  absl::InlinedVector<CloseNotice, tunnel::kMaxCloseNoticeCount> notices;
  for (size_t index = 0; index < count; ++index) {
    notices.push_back(LoadUnaligned<CloseNotice>(&body[index * sizeof(CloseNotice)]));
    if (!IsValidNotice(notices.back())) return false;
  }
  context_.output.AdoptVmLocation(*sender);  // The buddy may have relayed the message.

  // No packet waits for the end of a session.
  log_.AppendDeferrable([&] { StartNotices(now, *sender, notices, start_lookup); });
  return true;
}

void CloseNotices::StartNotices(Time now, const tunnel::AttachmentMessage& sender,
                                std::span<const CloseNotice> notices, LookupStarter start_lookup) {
  const VmId vm = sender.attachment.vm;
  // The location has this message's send time, which shows that the flows' SYNs are stale.
  if (CanApplyNotice()) LogVmLocation(context_.output, vm, log_);
  for (const CloseNotice& notice : notices) {
    const packet::FlowKey flow = GetFlow(sender, notice);
    nat::Session* session = table_.sessions().FindByFlow(flow);
    if (session != nullptr || packet::IsSpecialPurposeAddress(flow.remote.address)) {
      ApplyNotice(now, vm, notice, session);
      continue;
    }
    packet::ResponseBuffer buffer;
    TransitPacket packet{
        packet::ParsePacket(packet::BuildFlowMessage(packet::IcmpError::kCloseNotice, flow, buffer,
                                                     wire::EncodeRecord(notice))),
        {.vm = vm,
         .tenant = flow.tenant,
         .slice = context_.id,
         .history = {.first_arrival_time = now, .arrival_time = now}}};
    start_lookup(packet);
  }
}

void CloseNotices::ApplyNotice(Time now, VmId vm, const CloseNotice& notice,
                               nat::Session* session) {
  if (!CanApplyNotice()) return;
  if (session != nullptr && session->vm == vm && !session->has_ended &&
      session->status != nat::SessionStatus::kDeleting &&
      session->connection_number <= notice.connection_number) {
    if (session->status != nat::SessionStatus::kLive) return;  // The host repeats the notice.
    table_.nat().logger().EndSession(now, *session);
    context_.activity.Add(Activity::kSessionEndedByHost);
  }
  // A deposed owner, which may lack the session, cannot commit the barrier.
  unsent_acks_.push_back({log_.AppendBarrier(), {vm, notice}});
}

bool CloseNotices::SendAcks(replication::LogIndex commit_index) {
  constexpr size_t kMaxAckCount = 128;
  const auto has_committed_ack = [&] {
    return !unsent_acks_.empty() && unsent_acks_.front().barrier <= commit_index;
  };
  ack_buffer_.clear();
  for (; ack_buffer_.size() < kMaxAckCount && has_committed_ack(); unsent_acks_.pop_front()) {
    ack_buffer_.push_back(unsent_acks_.front().ack);
  }
  if (!ack_buffer_.empty()) context_.output.SendCloseAcks(ack_buffer_);
  return has_committed_ack();
}

}  // namespace shardnat::slice
