#pragma once

#include <cstdint>
#include <string_view>

namespace shardnat::slice {

// Why a packet that would have opened a session was not translated. The counters count packets.
enum class Refusal : uint8_t {
  kBuddyUnreachable,  // No commit in time, on the home or on a previous holder.
  kSessionCap,
  kPortsExhausted,  // No eligible port, or none within the tenant's fair share.
  kRateLimit,
  kQuotaUnavailable,  // The tenant's ledger neither granted nor refused in time.
  kMapUnavailable,    // A newer map exists and did not arrive in time.
  kOverload,
  kTableFull,  // The fast path's tables, on the owner or on the buddy.
  kPolicyDenied,
  kDedicatedPortsExhausted,  // None on the tenant's own addresses.
  kCount,
};

// Why any other packet or message was discarded.
enum class Drop : uint8_t {
  kMalformedPacket,
  kUnsupportedPacket,
  kForbiddenDestination,
  kTtlExpired,
  kOutboundWithoutSession,
  kInboundWithoutSession,
  kLookupHopLimit,
  kWaitTimeout,
  kWaitQueueFull,
  kMalformedSliceMessage,
  kUnusableCopy,  // A replayed copy that would need a new session. See fastpath/copy_rules.h.
  kVmFlowLimit,   // The first packet of a flow for which its host has no entry.
  kCount,
};

// What a slice has done.
enum class Activity : uint8_t {
  kOutboundTranslated,
  kInboundTranslated,
  kSessionCreated,
  kSessionEndedByHost,
  kLookupRelayed,
  kLookupRestarted,  // Under a newer map.
  kLookupRepeated,   // Because a miss was unconfirmed.
  kRedirectSent,
  kResetSent,
  kIcmpErrorSent,
  kResponseSuppressed,  // By `max_responses_per_second`.
  kReachabilityQuerySent,
  kReachabilityQueryAnswered,
  kFlowReferred,           // To another slice, for lack of a port.
  kDedicatedFlowReferred,  // To a group with an address of its tenant.
  kTenantHomed,            // A group has started to admit a tenant's flows without referrals.
  kReferralReturned,       // As target, without a session.
  kReferralRecovered,      // After a reset.
  kCount,
};

std::string_view GetName(Refusal refusal);
std::string_view GetName(Drop drop);
std::string_view GetName(Activity activity);

}  // namespace shardnat::slice
