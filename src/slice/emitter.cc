#include "slice/emitter.h"

#include "packet/fragmenter.h"
#include "slice/lookup.h"

namespace shardnat::slice {
namespace {

// For a packet's way from the slice to the uplink.
constexpr Duration kMaxOutputAllowance = 20ms;

fastpath::DatagramOrigin GetOrigin(const TransitPacket& packet) {
  return {fastpath::ToNanoseconds(std::max(packet.header.history.first_arrival_time, Time())),
          packet.header.marks.is_answered};
}

}  // namespace

void Emitter::TranslateOutbound(const TransitPacket& packet, const nat::Session& session) {
  context_.translator.TranslateOutbound(packet.view, packet.GetMutableBytes(),
                                        session.GetPublicEndpoint());
  packet::PacketView view = packet.view;
  if (packet.IsCopy() && packet.header.marks.is_first_data &&
      view.kind == packet::PacketKind::kTcp) {
    const MutableBytes bytes = packet.GetMutableBytes();
    view = packet::ParsePacket(bytes.first(fastpath::RemovePayloadAndFin(
        bytes.data(), &bytes[view.ip_header_size], bytes.data() + bytes.size())));
  }
  packet::ForEachFragment(view, GetMtu(), [&](Bytes bytes) {
    context_.output.CountPacket(session, nat::Direction::kOutbound, bytes.size(), packet.IsCopy());
    context_.output.SendEgress(bytes, packet.header.history);
  });
  context_.activity.Add(Activity::kOutboundTranslated);
  // An owner adopts the tag of any other flow. A connection's is part of its ordered number.
  const tunnel::PacketMarks& marks = packet.header.marks;
  const bool needs_tag = view.kind == packet::PacketKind::kTcp &&
                         !marks.connection_number.IsSet() && marks.flow_tag != session.GetFlowTag();
  if (!needs_tag && !NeedsRedirect(packet)) return;
  context_.output.SendRedirect(
      {.vm = session.vm,
       .remote_address = session.remote_address,
       .inside_port = session.inside_port,
       .remote_port = session.remote_port,
       .slice = context_.id,
       .protocol = ToNumber(session.protocol),
       .is_home_group = table_.addresses().IsExclusive(session.tenant),
       .flow_tag = needs_tag ? session.GetFlowTag() : tunnel::kUnknownFlowTag});
  context_.activity.Add(Activity::kRedirectSent);
}

void Emitter::TranslateInbound(const TransitPacket& packet, const nat::Session& session) {
  context_.translator.TranslateInbound(packet.view, packet.GetMutableBytes(),
                                       session.GetInsideEndpoint());
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    context_.output.CountPacket(session, nat::Direction::kInbound, bytes.size(), packet.IsCopy());
    context_.output.SendDelivery(session.vm, session.tenant, bytes, packet.header.history);
  });
  context_.activity.Add(Activity::kInboundTranslated);
}

fastpath::SessionStart Emitter::GetStart(const nat::Session& session) const {
  return {table_.sessions().publisher().GetCommitTimeNs(session),
          fastpath::MayFollowReply(session.connection_number)};
}

bool Emitter::TryDropCopy(const TransitPacket& packet, const nat::Session* session) {
  if (!packet.IsCopy() || !packet.view.CanOpenSession()) return false;
  // Without a session here, the copy of a datagram follows the lookup.
  const bool is_usable = packet.view.kind != packet::PacketKind::kTcp &&
                         (session == nullptr || (session->HasCommittedFlow(packet.header.marks) &&
                                                 fastpath::CanTranslateDatagramCopy(
                                                     GetOrigin(packet), GetStart(*session),
                                                     context_.output.GetMaxPacketAge().count())));
  context_.drops.Add(Drop::kUnusableCopy, !is_usable);
  return !is_usable;
}

bool Emitter::IsFirstPacket(const TransitPacket& packet) const {
  if (!packet.CanOpenSession()) return false;
  if (packet.view.IsInitialSyn()) return true;
  if (packet.header.marks.is_answered) return false;  // Its session may be on another slice.
  const nat::Session* session = table_.sessions().FindByFlow(packet.GetFlow());
  return session == nullptr || session->vm != packet.header.vm ||
         GetStart(*session).commit_time_ns >= GetOrigin(packet).origin_time_ns;
}

bool Emitter::IsLateFirstPacket(Time now, const TransitPacket& packet) const {
  const Duration max_age = context_.GetMaxFirstPacketAge();
  const Duration output_allowance = std::min(kMaxOutputAllowance, max_age / 5);
  return packet.header.history.IsExpired(now, max_age - output_allowance) && IsFirstPacket(packet);
}

void Emitter::AbandonPacket(const TransitPacket& packet, Refusal refusal, Drop drop) {
  if (!IsFirstPacket(packet)) return context_.drops.Add(drop);
  context_.CountRefusal(packet.GetFlow(), refusal);
}

void Emitter::RelayPacket(const TransitPacket& packet) {
  packet::ForEachFragment(packet.view, GetMtu(),
                          [&](Bytes bytes) { context_.output.SendLookup(packet.header, bytes); });
  context_.activity.Add(Activity::kLookupRelayed);
}

void Emitter::ReturnPacket(const TransitPacket& packet) {
  const PacketHeader header{.vm = packet.header.vm,
                            .tenant = packet.header.tenant,
                            .slice = context_.id,
                            .history = packet.header.history,
                            .marks = packet.header.marks,
                            .host_send_time = packet.header.host_send_time};
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    context_.output.ReturnPacket(packet.direction, header, bytes);
  });
}

void Emitter::AnswerWithUnreachable(Time now, const TransitPacket& packet) {
  SendIcmpError(now, packet, packet::IcmpError::kHostUnreachable);
}

void Emitter::SendReachabilityQuery(const nat::Session& session, Duration idle_duration) {
  packet::ResponseBuffer buffer;
  context_.output.SendDelivery(
      session.vm, session.tenant,
      packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityQuery, session.GetFlow(),
                                       context_.id, buffer, idle_duration),
      {});
  context_.activity.Add(Activity::kReachabilityQuerySent);
}

void Emitter::AnswerWithReset(Time now, const TransitPacket& packet) {
  context_.drops.Add(Drop::kOutboundWithoutSession);
  packet::ResponseBuffer buffer;
  SendResponse(now, packet, packet::BuildTcpReset(packet.view, buffer), Activity::kResetSent);
}

void Emitter::AnswerExpiredTtl(Time now, const TransitPacket& packet) {
  context_.drops.Add(Drop::kTtlExpired);
  SendIcmpError(now, packet, packet::IcmpError::kTtlExceeded);
}

void Emitter::SendIcmpError(Time now, const TransitPacket& cause, packet::IcmpError error) {
  const Ipv4Address source =
      cause.IsOutbound() ? context_.prefix.base : cause.view.GetDestinationAddress();
  packet::ResponseBuffer buffer;
  SendResponse(now, cause, packet::BuildIcmpError(cause.view, error, source, buffer),
               Activity::kIcmpErrorSent);
}

void Emitter::SendResponse(Time now, const TransitPacket& cause, Bytes response,
                           Activity activity) {
  if (response.empty() || cause.IsCopy()) return;
  const PacketHeader& origin = cause.header;
  RateLimiter& limiter =
      response_limiters_.try_emplace(origin.tenant, context_.settings.max_responses_per_second)
          .first->second;
  if (!limiter.TryTakeToken(now)) {
    context_.activity.Add(Activity::kResponseSuppressed);
    return;
  }
  context_.activity.Add(activity);
  if (cause.IsOutbound()) {
    context_.output.SendDelivery(origin.vm, origin.tenant, response, {});
  } else {
    context_.output.SendEgress(response, {});
  }
}

}  // namespace shardnat::slice
