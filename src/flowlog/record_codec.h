#pragma once

// The stored form of a record. `bytes` always has one of the two record sizes, which selects the
// layout. What runs for each record that is written is inline.

#include <algorithm>
#include <array>
#include <optional>

#include "base/field_codec.h"
#include "flowlog/record.h"

namespace shardnat::flowlog {

inline constexpr size_t kRecordSize = 37;
inline constexpr size_t kRecordSizeWithDestination = 43;

constexpr size_t GetRecordSize(bool has_destination) {
  return has_destination ? kRecordSizeWithDestination : kRecordSize;
}

// The first byte of a binding record has the event kind above the 5 bits of the protocol number.
inline constexpr int kKindShift = 5;
inline constexpr uint8_t kCoverageType = 0xff;
// That of a session's end instead has kEndReasonFlag, two more flags, 3 bits for its end reason,
// and 2 bits that index kStoredProtocols.
inline constexpr uint8_t kEndReasonFlag = 0x80;
inline constexpr uint8_t kKeptPortFlag = 0x40;
inline constexpr uint8_t kStampFlag = 0x20;
inline constexpr int kEndReasonShift = 2;
inline constexpr std::array kStoredProtocols = {packet::Protocol::kTcp, packet::Protocol::kUdp,
                                                packet::Protocol::kIcmp};
static_assert(ToNumber(nat::EndReason::kCount) <= kStampFlag >> kEndReasonShift);

using shardnat::ReadField;
using shardnat::WriteField;

// A time has 48 bits.
inline void WriteField(uint8_t*& cursor, WallTime time) {
  WriteField(cursor, static_cast<uint16_t>(ToUnixMilliseconds(time) >> 32));
  WriteField(cursor, static_cast<uint32_t>(ToUnixMilliseconds(time)));
}

inline void ReadField(const uint8_t*& cursor, WallTime& time) {
  uint16_t high_bits = 0;
  uint32_t low_bits = 0;
  ReadField(cursor, high_bits);
  ReadField(cursor, low_bits);
  time = FromUnixMilliseconds(int64_t{high_bits} << 32 | low_bits);
}

// `binding` is a BindingRecord or a nat::FlowEvent.
inline void VisitBindingFields(auto& time, auto& start_time, auto& binding, size_t record_size,
                               auto visit) {
  visit(time, start_time, binding.public_endpoint, binding.flow.tenant, binding.flow.inside,
        binding.vm);
  if (record_size == kRecordSizeWithDestination) visit(binding.flow.remote);
}

[[gnu::flatten]] inline void EncodeBinding(WallTime time, WallTime start_time, const auto& binding,
                                           MutableBytes bytes) {
  bytes[0] = ToNumber(binding.kind) << kKindShift | ToNumber(binding.flow.protocol);
  if (IsSessionEnd(binding.kind)) {
    bytes[0] =
        kEndReasonFlag | (binding.kind == EventKind::kEnded ? kKeptPortFlag : 0) |
        (binding.HasStamp() ? kStampFlag : 0) | ToNumber(binding.end_reason) << kEndReasonShift |
        (std::ranges::find(kStoredProtocols, binding.flow.protocol) - kStoredProtocols.begin());
  }
  uint8_t* cursor = &bytes[1];
  VisitBindingFields(time, start_time, binding, bytes.size(),
                     [&](const auto&... fields) { (WriteField(cursor, fields), ...); });
}

void EncodeCoverage(const CoverageRecord& coverage, MutableBytes bytes);
std::optional<Record> DecodeRecord(Bytes bytes);

inline bool IsCoverage(Bytes bytes) { return bytes[0] == kCoverageType; }

// Of a binding record.
inline TenantId DecodeTenant(Bytes bytes) {
  constexpr size_t kOffset = 19;  // After the first byte, two times and an endpoint.
  return TenantId{Load32(&bytes[kOffset])};
}

struct IndexFields {
  WallTime time;
  Endpoint key = kCoverageKey;
};

// Returns GetTime() and GetKey() of a valid record.
inline IndexFields DecodeIndexFields(Bytes bytes) {
  IndexFields fields;
  const uint8_t* cursor = &bytes[1];
  ReadField(cursor, fields.time);
  if (WallTime start_time; !IsCoverage(bytes)) {
    ReadField(cursor, start_time);
    ReadField(cursor, fields.key);
  }
  return fields;
}

}  // namespace shardnat::flowlog
