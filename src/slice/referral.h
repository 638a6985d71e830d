#pragma once

// A home without a port for a flow, or with none on its tenant's dedicated addresses, logs a
// referral, which names another slice as the target, and from then on relays the flow's packets
// there. The referral stands in for the session: lookups and holder scans find it, and no slice but
// the target can create a session for the flow. It ends when the target, having no such session,
// revokes it. See journal/port-overflow.md.

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "packet/flow_key.h"
#include "slice/overflow.pb.h"
#include "slice/slice_context.h"

namespace shardnat::slice {

// As many referrals fit in a log record or a slice message, and twice as many flows.
inline constexpr int kMaxReferralsPerMessage = 20;

// A fencing token. The ids of one referrer increase, also across its owners.
struct ReferralId {
  Epoch epoch = 0;
  uint64_t sequence = 0;  // From 1.

  auto operator<=>(const ReferralId&) const = default;
};

// One end of a referral, as the other end knows it.
struct Referral {
  SliceId slice{};
  ReferralId id;

  bool operator==(const Referral&) const = default;
};

// Addresses `header` to `destination`. `flags` and `sender` replace its flags and its route.
void SetReferralRoute(SliceId destination, uint8_t flags, const Referral& sender,
                      PacketHeader& header);
// Returns the `sender` of SetReferralRoute().
Referral GetReferralSender(const PacketHeader& header);

void EncodeFlow(const packet::FlowKey& flow, proto::Flow& message);
packet::FlowKey DecodeFlow(const proto::Flow& message);
void EncodeReferral(const Referral& referral, proto::Referral& message);
void EncodeReferral(const packet::FlowKey& flow, const Referral& referral,
                    proto::Referral& message);
Referral DecodeReferral(const proto::Referral& message);

void SendOverflowMessage(SliceContext& context, SliceId destination,
                         const proto::OverflowMessage& message);

}  // namespace shardnat::slice
