#pragma once

#include "absl/container/flat_hash_map.h"
#include "base/rate_limiter.h"
#include "fastpath/copy_rules.h"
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

  // Counts a drop and returns true if the outbound `packet` is a copy that must not use `session`,
  // which is that of its flow or null. See fastpath/copy_rules.h.
  bool TryDropCopy(const TransitPacket& packet, const nat::Session* session);
  // Whether the loss of `packet` refuses a flow: it could open a session, and is no datagram of an
  // answered flow or of a session that is older than itself. No copy of such a packet is
  // translated.
  bool IsFirstPacket(const TransitPacket& packet) const;
  // Whether IsFirstPacket(), and `packet` could expire on its way out, where nothing would count it
  // as refused.
  bool IsLateFirstPacket(Time now, const TransitPacket& packet) const;
  // Counts `packet` as `refusal` if IsFirstPacket(), and otherwise as `drop`.
  void AbandonPacket(const TransitPacket& packet, Refusal refusal, Drop drop);

  // Sends `packet` to the slice that its header names.
  void RelayPacket(const TransitPacket& packet);
  // Gives `packet` back to the worker, for the next owner. Its lookup starts again there.
  void ReturnPacket(const TransitPacket& packet);

  void AnswerWithUnreachable(Time now, const TransitPacket& packet);
  void SendReachabilityQuery(const nat::Session& session, Duration idle_duration) override;
  void AnswerWithReset(Time now, const TransitPacket& packet);
  void AnswerExpiredTtl(Time now, const TransitPacket& packet);

 private:
  void SendIcmpError(Time now, const TransitPacket& cause, packet::IcmpError error);
  // Sends `response`, which may be empty, back to the sender of `cause`, unless that is a copy.
  void SendResponse(Time now, const TransitPacket& cause, Bytes response, Activity activity);
  fastpath::SessionStart GetStart(const nat::Session& session) const;
  size_t GetMtu() const { return context_.settings.nat.tunnel_mtu; }

  SliceContext& context_;
  ReplicatedTable& table_;
  absl::flat_hash_map<TenantId, RateLimiter> response_limiters_;
};

}  // namespace shardnat::slice
