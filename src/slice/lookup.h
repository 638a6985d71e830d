#pragma once

// Decides what a slice does with an outbound packet for which it has no session.
//
// The packet visits every previous holder of its bucket and then the home, all under one map
// version. Only the home concludes that the flow has no session, and only if each holder's miss was
// confirmed by a barrier, which a deposed owner cannot commit.
//
// The home skips each holder whose summary lacks the flow, so a new flow usually visits none.
//
// A packet that may belong to an established flow must not wait for an absent buddy, so its first
// pass collects unconfirmed misses. A SYN that starts at another slice goes directly to the home.
// If such a pass finds no session, the home repeats it with kNeedsConfirmation. It drops a replayed
// copy instead, which may only find a session.

#include <cstdint>

#include "placement/placement_map.h"
#include "slice/holder_summaries.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// The bits of PacketHeader::flags.
inline constexpr uint8_t kHasUnconfirmedMiss = 0x01;
inline constexpr uint8_t kNeedsConfirmation = 0x02;
inline constexpr uint8_t kHostSentToHome = 0x04;
// These four are for a packet between a referrer and its target. See referral.h.
inline constexpr uint8_t kIsReferred = 0x08;
inline constexpr uint8_t kMayCreateSession = 0x10;
inline constexpr uint8_t kIsReturned = 0x20;  // The target has revoked the referral.
inline constexpr uint8_t kTargetHasNoPort = 0x40;
// The bucket has a removal version, so only the map tells a holder whether it lacks referrals.
inline constexpr uint8_t kHolderNeedsMap = 0x80;

// Enough for several restarts of a full route, each with a repetition.
inline constexpr uint8_t kMaxHopCount = 100;

enum class LookupAction : uint8_t {
  kRelay,              // At once.
  kRelayAfterBarrier,  // Never without it.
  kWaitForMap,
  kAdmit,
  kResetAfterBarrier,
  kAckAfterBarrier,  // For a close notice.
  kDropWithoutSession,
  kDropCopy,
  kDropAtHopLimit,
};

struct LookupStep {
  // For want of a session.
  bool IsDrop() const {
    return action == LookupAction::kDropWithoutSession || action == LookupAction::kDropCopy;
  }
  // Whether ConcludeNoSession() can return it.
  bool IsConclusion() const {
    return IsDrop() || action == LookupAction::kAdmit ||
           action == LookupAction::kResetAfterBarrier || action == LookupAction::kAckAfterBarrier;
  }

  LookupAction action = LookupAction::kDropWithoutSession;
  PacketHeader next_header;    // For the two relay actions.
  bool is_restart = false;     // The packet's earlier misses were under an older map.
  bool is_repetition = false;  // One of the packet's earlier misses was unconfirmed.
};

// `map` may be null. `version_floor` is the highest map version that `slice` has seen, including
// that of `map` and that of `packet` if it was relayed.
LookupStep PlanLookupStep(SliceId slice, const placement::PlacementMap* map,
                          MapVersion version_floor, const HolderSummaries& summaries,
                          const TransitPacket& packet);

// Returns the step for `packet` once its flow is known to have no session.
LookupStep ConcludeNoSession(const TransitPacket& packet);

// Whether the host sent `packet` to another slice than the one that it has now reached.
bool NeedsRedirect(const TransitPacket& packet);

}  // namespace shardnat::slice
