#include "slice/emitter.h"

#include <vector>

#include "packet/fragmenter.h"
#include "slice/lookup.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

// Returns `prefix`, followed by as many of `refusals` as fit in `max_size` bytes.
std::vector<uint8_t> AppendRefusals(Bytes prefix, std::span<const RefusedPacket> refusals,
                                    size_t max_size) {
  std::vector<uint8_t> bytes(prefix.begin(), prefix.end());
  for (const RefusedPacket& refusal : refusals) {
    const Bytes record = wire::EncodeRecord(refusal);
    if (bytes.size() + record.size() > max_size) break;
    bytes.insert(bytes.end(), record.begin(), record.end());
  }
  return bytes;
}

}  // namespace

void Emitter::TranslateOutbound(const TransitPacket& packet, const nat::Session& session) {
  context_.translator.TranslateOutbound(packet.view, packet.GetMutableBytes(),
                                        session.GetPublicEndpoint());
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    context_.output.SendEgress(bytes, packet.header.history);
  });
  context_.activity.Add(Activity::kOutboundTranslated);
  if (!NeedsRedirect(packet)) return;
  context_.output.SendRedirect({.vm = session.vm,
                                .remote_address = session.remote_address,
                                .inside_port = session.inside_port,
                                .remote_port = session.remote_port,
                                .slice = context_.id,
                                .protocol = ToNumber(session.protocol)});
  context_.activity.Add(Activity::kRedirectSent);
}

void Emitter::TranslateInbound(const TransitPacket& packet, const nat::Session& session) {
  context_.translator.TranslateInbound(packet.view, packet.GetMutableBytes(),
                                       session.GetInsideEndpoint());
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    context_.output.SendDelivery(session.vm, session.tenant, bytes, packet.header.history);
  });
  context_.activity.Add(Activity::kInboundTranslated);
}

void Emitter::RelayPacket(const TransitPacket& packet) {
  // The home stops relaying copies to this slice once it has a session for the flow. Its own
  // refusals would only keep a holder from releasing the bucket.
  const SliceId home = GetLastSlice(packet.header);
  std::vector<RefusedPacket> refusals;
  if (packet.CanOpenSession() && home != context_.id) {
    refusals = table_.refused_packets().ListEntries(packet.GetFlow());
  }
  if (!refusals.empty()) {
    // For a home that runs version 0.5.0, and for the refusals that do not fit behind `packet`.
    context_.output.SendMessage(home, tunnel::Topic::kRefusedPackets,
                                AppendRefusals({}, refusals, SIZE_MAX));
  }
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    if (refusals.empty()) return context_.output.SendLookup(packet.header, bytes);
    context_.output.SendLookup(packet.header, AppendRefusals(bytes, refusals, GetMtu()));
  });
  context_.activity.Add(Activity::kLookupRelayed);
}

void Emitter::ReturnPacket(const TransitPacket& packet) {
  const PacketHeader header{.vm = packet.header.vm,
                            .tenant = packet.header.tenant,
                            .slice = context_.id,
                            .send_tick = packet.header.send_tick,
                            .history = packet.header.history,
                            .marks = packet.header.marks};
  packet::ForEachFragment(packet.view, GetMtu(), [&](Bytes bytes) {
    context_.output.ReturnPacket(packet.direction, header, bytes);
  });
}

void Emitter::AnswerWithUnreachable(Time now, const TransitPacket& packet) {
  SendIcmpError(now, packet, packet::IcmpError::kHostUnreachable);
}

void Emitter::SendKeepalive(const nat::Session& session, uint32_t probe_id) {
  packet::ResponseBuffer buffer;
  SendToVm(session, packet::BuildReachabilityMessage(
                        packet::IcmpError::kReachabilityQuery, session.GetFlow(), context_.id,
                        buffer, /*duration=*/0s, packet::ConnectionProbe{.id = probe_id}));
  context_.activity.Add(Activity::kKeepaliveSent);
}

void Emitter::SendReachabilityQuery(const nat::Session& session, Duration idle_duration) {
  packet::ResponseBuffer buffer;
  SendToVm(session,
           packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityQuery,
                                            session.GetFlow(), context_.id, buffer, idle_duration));
  context_.activity.Add(Activity::kReachabilityQuerySent);
}

void Emitter::SendToVm(const nat::Session& session, Bytes packet) {
  context_.output.SendDelivery(session.vm, session.tenant, packet, {});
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
  if (response.empty()) return;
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
