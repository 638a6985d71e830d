#pragma once

// What an owner does with a packet. These functions only decide, and PacketPath acts.

#include <optional>

#include "slice/transit_packet.h"

namespace shardnat::slice {

enum class PacketVerdict : uint8_t {
  kTranslate,
  kReassemble,
  kLookUp,           // The flow may have a session on another slice, or may need one.
  kAdmit,            // Admission revives or replaces the ended session.
  kRejectEndedFlow,  // As if it had no session.
  kApplyCloseNotice,
  kRecordHostOutage,
  kAnswerExpiredTtl,
  kWaitForSession,  // Until it is live or gone.
  kWaitForRenewal,
  kWaitForHost,    // Until it says whether the flow of a dormant session is live.
  kWaitForNumber,  // Until a commit confirms the session for the packet's number or tag.
  kDropMalformed,
  kDropUnsupported,
  kDropForbidden,
  kDropUnmatchedReply,
  kDropForUnusableSession,
};

// What a packet does to its flow's session before it is judged.
enum class SessionChange : uint8_t {
  kNone,
  kConfirmIfProven,  // See nat::PacketTracker::ConfirmByPacket().
  kDisplace,         // A VM that has taken over an inside address cannot use its predecessor's.
  kEnd,              // The packet opens the tuple's next flow.
};

// For a packet that has just arrived, whose view may be invalid. Returns nullopt if the verdict
// depends on its session.
std::optional<PacketVerdict> JudgeArrival(const TransitPacket& packet);

// These two take a valid, whole packet and the session of its flow, which may be null.
SessionChange PlanSessionChange(const TransitPacket& packet, const nat::Session* session);
// That change must have been made.
PacketVerdict JudgePacket(const TransitPacket& packet, const nat::Session* session);
// For PacketVerdict::kWaitForNumber: the number that `session` must commit, if any.
std::optional<tunnel::ConnectionNumber> PlanNumberChange(const TransitPacket& packet,
                                                         const nat::Session& session);

}  // namespace shardnat::slice
