#pragma once

// The encoding of the table's log records and snapshot entries. A log record or a snapshot chunk
// is a sequence of entries. An entry is a type byte and fixed-size big-endian fields. A snapshot
// also has arrays of entries: a type byte with kArrayFlag, and an EntryArray.
// The type byte is also the version: a changed layout gets a new value, and an unknown value is an
// error.

#include <cstdint>
#include <variant>

#include "base/bytes.h"
#include "base/check.h"
#include "base/field_codec.h"
#include "base/status.h"
#include "nat/end_reason.h"
#include "nat/entry_array.h"
#include "nat/flow_event.h"
#include "nat/session.h"
#include "nat/tick.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

// The type bytes from this value up are free for other records in the same log.
inline constexpr uint8_t kRecordTypeLimit = 64;
inline constexpr uint8_t kArrayFlag = 32;
inline constexpr size_t kMaxEncodedRecordSize = 72;

// Each record's VisitFields() lists its fields in wire order, for both encoding and decoding.

[[gnu::always_inline]] constexpr void VisitNumber(tunnel::ConnectionNumber& number, auto visit) {
  visit(number.move_counter, number.counter_high, number.counter_low);
}

struct Binding {
  SessionId id = 0;
  Endpoint public_endpoint;
  packet::FlowKey flow;
  VmId vm{};
  SliceId referrer = kNoReferrer;

  [[gnu::always_inline]] constexpr void VisitFields(auto visit) {
    visit(id, public_endpoint, flow.tenant, flow.protocol, flow.inside, flow.remote, vm, referrer);
  }
};

// What packets change in a session.
struct FlowProgress {
  static constexpr uint8_t kEndIsLogged = 2;

  IdleState idle_state = IdleState::kCurrent;
  Tick last_packet_age = 0;
  Tick takeover_age = 0;  // Of the last loss of a replica that may have translated a later packet.
  uint8_t query_count = 0;  // See ReachabilityChecks.
  uint8_t is_expiring = 0;
  uint8_t has_ended = 0;  // 0, 1, or kEndIsLogged for Session::is_end_logged.
  uint8_t is_number_uncommitted = 0;
  tunnel::ConnectionNumber connection_number;
  EndReason end_reason = EndReason::kClosed;  // If `has_ended`.

  [[gnu::always_inline]] constexpr void VisitFields(auto visit) {
    visit(end_reason, idle_state, last_packet_age, takeover_age, query_count, is_expiring,
          has_ended, is_number_uncommitted);
    VisitNumber(connection_number, visit);
  }
};

struct CreateRecord {
  Binding binding;
  tunnel::ConnectionNumber connection_number;

  constexpr void VisitFields(auto visit) {
    binding.VisitFields(visit);
    VisitNumber(connection_number, visit);
  }
};

// Logged at once for a change of the state or the number, and otherwise as a checkpoint.
struct UpdateRecord {
  SessionId id = 0;
  FlowProgress progress;

  constexpr void VisitFields(auto visit) {
    visit(id);
    progress.VisitFields(visit);
  }
};

// An EndStamp precedes the entry that ends or deletes its session, in the same log record. It has
// the form of an Update of no session, which release 0.7.0 skips.
inline constexpr SessionId kEndStampId = 0;

constexpr UpdateRecord EncodeEndStamp(EndStamp stamp) {
  return {kEndStampId,
          {.last_packet_age = static_cast<Tick>(stamp.unix_milliseconds),
           .takeover_age = stamp.age,
           .query_count = static_cast<uint8_t>(stamp.unix_milliseconds >> 32),
           .is_expiring = static_cast<uint8_t>(stamp.unix_milliseconds >> 40)}};
}

constexpr EndStamp DecodeEndStamp(const UpdateRecord& record) {
  const FlowProgress& fields = record.progress;
  return {int64_t{fields.is_expiring} << 40 | int64_t{fields.query_count} << 32 |
              fields.last_packet_age,
          fields.takeover_age};
}

// The Session::revival_delay of the session `id` precedes its SessionRecord, in the same log record
// or chunk. It has the form of an EndStamp, but with `has_ended`.
constexpr UpdateRecord EncodeRevival(SessionId id, Tick delay) {
  return {kEndStampId, {.last_packet_age = id, .takeover_age = delay, .has_ended = 1}};
}

// An existing session, in a snapshot or because it is unconfirmed.
struct SessionRecord {
  Binding binding;
  FlowProgress progress;
  Tick age = 0;

  [[gnu::always_inline]] constexpr void VisitFields(auto visit) {
    binding.VisitFields(visit);
    progress.VisitFields(visit);
    visit(age);
  }
};

// Has what the quarantine needs, because a learner may not have received the session.
struct DeleteRecord {
  SessionId id = 0;
  Endpoint public_endpoint;
  TenantId tenant{};
  Endpoint remote;
  EndReason end_reason = EndReason::kClosed;

  constexpr void VisitFields(auto visit) { visit(id, public_endpoint, tenant, remote, end_reason); }
};

// A Delete from before the snapshot. A snapshot lists them from the newest to the oldest.
struct QuarantineRecord {
  Endpoint public_endpoint;
  TenantId tenant{};
  Endpoint remote;
  Tick age = 0;

  constexpr void VisitFields(auto visit) { visit(public_endpoint, tenant, remote, age); }
};

// The quarantine of all ports that follows a reset.
struct FullQuarantineRecord {
  Tick remaining_ticks = 0;

  constexpr void VisitFields(auto visit) { visit(remaining_ticks); }
};

// Starts a snapshot, so that a replica with another port range or too little room refuses it.
struct SnapshotStartRecord {
  uint16_t first_port = 0;
  uint16_t last_port = 0;
  uint32_t session_count = 0;

  constexpr void VisitFields(auto visit) { visit(first_port, last_port, session_count); }
};

// The type byte is 1 + the index in this list, so new alternatives go at its end.
using Record = std::variant<CreateRecord, UpdateRecord, DeleteRecord, QuarantineRecord,
                            FullQuarantineRecord, SnapshotStartRecord, SessionRecord>;
static_assert(std::variant_size_v<Record> < kArrayFlag);

template <typename Entry>
inline constexpr uint8_t kRecordType = Record(Entry{}).index() + 1;

template <typename Entry>
inline constexpr size_t kEncodedRecordSize = [] {
  size_t size = 1;
  Entry{}.VisitFields([&](const auto&... fields) { size += (GetEncodedSize(fields) + ...); });
  return size;
}();

// Writes `entry` to `output`, which has at least kMaxEncodedRecordSize bytes. Returns the size.
template <typename Entry>
size_t EncodeRecord(Entry entry, MutableBytes output) {
  static_assert(kEncodedRecordSize<Entry> <= kMaxEncodedRecordSize);
  SHARDNAT_CHECK(output.size() >= kMaxEncodedRecordSize);
  uint8_t* cursor = output.data();
  *cursor++ = kRecordType<Entry>;
  entry.VisitFields([&](const auto&... fields) { (WriteField(cursor, fields), ...); });
  return kEncodedRecordSize<Entry>;
}

inline size_t EncodeRecord(const Record& record, MutableBytes output) {
  return std::visit([&](const auto& entry) { return EncodeRecord(entry, output); }, record);
}

template <typename Entry>
[[gnu::noinline]] absl::Status DecodeArray(Bytes& input, const auto& visit) {
  EntryArray<Entry> array;
  input = input.subspan(1);
  if (array.Decode(input)) return visit(array);
  return MakeInvalidArgument("an array of session records of type {} is malformed",
                             kRecordType<Entry>);
}

// Removes the first entry or EntryArray from the non-empty `input`, and returns the absl::Status of
// `visit` for it.
// The values of the fields are not validated. kIndex is the first alternative of Record to try.
template <size_t kIndex = 0>
[[gnu::always_inline]] inline absl::Status DecodeRecord(Bytes& input, const auto& visit) {
  if constexpr (kIndex == std::variant_size_v<Record>) {
    if (input[0] == (kArrayFlag | kRecordType<SessionRecord>)) {
      return DecodeArray<SessionRecord>(input, visit);
    }
    if (input[0] == (kArrayFlag | kRecordType<QuarantineRecord>)) {
      return DecodeArray<QuarantineRecord>(input, visit);
    }
    return MakeInvalidArgument("unsupported session record type {}", input[0]);
  } else {
    using Entry = std::variant_alternative_t<kIndex, Record>;
    if (input[0] != kRecordType<Entry>) return DecodeRecord<kIndex + 1>(input, visit);
    if (input.size() < kEncodedRecordSize<Entry>) {
      return MakeInvalidArgument("session record of type {} has {} bytes, expected {}", input[0],
                                 input.size(), kEncodedRecordSize<Entry>);
    }
    Entry entry;
    const uint8_t* cursor = &input[1];
    entry.VisitFields([&](auto&... fields) { (ReadField(cursor, fields), ...); });
    input = input.subspan(kEncodedRecordSize<Entry>);
    return visit(entry);
  }
}

}  // namespace shardnat::nat
