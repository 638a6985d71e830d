#pragma once

// What an owner does with a packet. These functions only decide, and PacketPath acts.

#include <optional>

#include "slice/transit_packet.h"

namespace shardnat::slice {

enum class PacketVerdict : uint8_t {
  kTranslate,
  kReassemble,
  kLookUp,  // The flow may have a session on another slice, or may need one.
  kAdmit,   // Admission revives or replaces the ended session.
  kApplyCloseNotice,
  kRecordHostOutage,
  kAnswerExpiredTtl,
  kWaitForSession,  // Until it is live or gone.
  kWaitForRenewal,
  kWaitForNumber,  // Until the packet's connection number is committed.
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
  kEnd,              // The packet opens the flow's next connection.
  // The packet may be a new flow on a dormant session, or a one-way flow that never stopped.
  kEndIfDenied,
};

// For a packet that has just arrived, whose view may be invalid. Returns nullopt if the verdict
// depends on its session.
std::optional<PacketVerdict> JudgeArrival(const TransitPacket& packet);

// These two take a valid, whole packet and the session of its flow, which may be null.
SessionChange PlanSessionChange(const TransitPacket& packet, const nat::Session* session);
// That change must have been made.
PacketVerdict JudgePacket(const TransitPacket& packet, const nat::Session* session);

}  // namespace shardnat::slice
