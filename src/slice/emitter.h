#pragma once

#include "absl/container/flat_hash_map.h"
#include "base/rate_limiter.h"
#include "nat/session.h"
#include "packet/responses.h"
#include "slice/replicated_table.h"
#include "slice/slice_context.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// Carries out and counts the final action on each packet during one epoch of ownership.
class Emitter final : public nat::VmProber {
 public:
  Emitter(SliceContext& context, ReplicatedTable& table) : context_(context), table_(table) {}

  // These two rewrite `packet` in place.
  void TranslateOutbound(const TransitPacket& packet, const nat::Session& session);
  void TranslateInbound(const TransitPacket& packet, const nat::Session& session);

  // Sends `packet` to the slice that its header names. The recent refusals of its flow follow it in
  // the same datagram, so that no slice admits or refuses it without knowing them.
  void RelayPacket(const TransitPacket& packet);
  // Gives `packet` back to the worker, for the next owner. Its lookup starts again there.
  void ReturnPacket(const TransitPacket& packet);

  void AnswerWithUnreachable(Time now, const TransitPacket& packet);
  void SendKeepalive(const nat::Session& session, uint32_t probe_id) override;
  void SendReachabilityQuery(const nat::Session& session, Duration idle_duration) override;
  void AnswerWithReset(Time now, const TransitPacket& packet);
  void AnswerExpiredTtl(Time now, const TransitPacket& packet);

 private:
  void SendToVm(const nat::Session& session, Bytes packet);
  void SendIcmpError(Time now, const TransitPacket& cause, packet::IcmpError error);
  // Sends `response`, which may be empty, back to the sender of `cause`.
  void SendResponse(Time now, const TransitPacket& cause, Bytes response, Activity activity);
  size_t GetMtu() const { return context_.settings.nat.tunnel_mtu; }

  SliceContext& context_;
  ReplicatedTable& table_;
  absl::flat_hash_map<TenantId, RateLimiter> response_limiters_;
};

}  // namespace shardnat::slice
