#include "flowlog/record.h"

#include "base/field_codec.h"

namespace shardnat::flowlog {
namespace {

using shardnat::ReadField;
using shardnat::WriteField;

// The first byte of a binding record has the event kind above the 5 bits of the protocol number.
constexpr int kKindShift = 5;
constexpr uint8_t kCoverageType = 0xff;

// A time has 48 bits.
void WriteField(uint8_t*& cursor, WallTime time) {
  WriteField(cursor, static_cast<uint16_t>(ToUnixMilliseconds(time) >> 32));
  WriteField(cursor, static_cast<uint32_t>(ToUnixMilliseconds(time)));
}

void ReadField(const uint8_t*& cursor, WallTime& time) {
  uint16_t high_bits = 0;
  uint32_t low_bits = 0;
  ReadField(cursor, high_bits);
  ReadField(cursor, low_bits);
  time = FromUnixMilliseconds(int64_t{high_bits} << 32 | low_bits);
}

void VisitBindingFields(auto& record, size_t record_size, auto visit) {
  visit(record.time, record.start_time, record.public_endpoint, record.flow.tenant,
        record.flow.inside, record.vm);
  if (record_size == kRecordSizeWithDestination) visit(record.flow.remote);
}

void VisitCoverageFields(auto& record, auto visit) {
  visit(record.time, record.prefix.base.value, record.prefix.length, record.table_start,
        record.synchronized_start, record.last_loss_time);
}

}  // namespace

void EncodeRecord(const Record& record, MutableBytes bytes) {
  uint8_t* cursor = &bytes[1];
  const auto write_fields = [&](const auto&... fields) { (WriteField(cursor, fields), ...); };
  if (const auto* binding = std::get_if<BindingRecord>(&record)) {
    bytes[0] = ToNumber(binding->kind) << kKindShift | ToNumber(binding->flow.protocol);
    VisitBindingFields(*binding, bytes.size(), write_fields);
  } else {
    std::fill(bytes.begin(), bytes.end(), 0);
    bytes[0] = kCoverageType;
    VisitCoverageFields(std::get<CoverageRecord>(record), write_fields);
  }
}

std::optional<Record> DecodeRecord(Bytes bytes) {
  const uint8_t* cursor = &bytes[1];
  const auto read_fields = [&](auto&... fields) { (ReadField(cursor, fields), ...); };
  if (bytes[0] == kCoverageType) {
    CoverageRecord coverage;
    VisitCoverageFields(coverage, read_fields);
    if (coverage.prefix.length > 32) return std::nullopt;
    return coverage;
  }
  BindingRecord binding;
  binding.kind = static_cast<EventKind>(bytes[0] >> kKindShift);
  binding.flow.protocol = static_cast<packet::Protocol>(bytes[0] % (1 << kKindShift));
  if (binding.kind > EventKind::kDeleted || !packet::IsSupported(binding.flow.protocol))
    return std::nullopt;
  VisitBindingFields(binding, bytes.size(), read_fields);
  return binding;
}

}  // namespace shardnat::flowlog
