#include "flowlog/record_codec.h"

namespace shardnat::flowlog {
namespace {

void VisitCoverageFields(auto& record, auto visit) {
  visit(record.time, record.prefix.base.value, record.prefix.length, record.table_start,
        record.synchronized_start, record.last_loss_time, record.confirmed_time);
}

}  // namespace

void EncodeCoverage(const CoverageRecord& coverage, MutableBytes bytes) {
  std::fill(bytes.begin(), bytes.end(), 0);
  bytes[0] = kCoverageType;
  uint8_t* cursor = &bytes[1];
  VisitCoverageFields(coverage, [&](const auto&... fields) { (WriteField(cursor, fields), ...); });
}

std::optional<Record> DecodeRecord(Bytes bytes) {
  const uint8_t* cursor = &bytes[1];
  const auto read_fields = [&](auto&... fields) { (ReadField(cursor, fields), ...); };
  if (IsCoverage(bytes)) {
    CoverageRecord coverage;
    VisitCoverageFields(coverage, read_fields);
    if (coverage.prefix.length > 32) return std::nullopt;
    return coverage;
  }
  BindingRecord binding;
  if ((bytes[0] & kEndReasonFlag) != 0) {
    const size_t protocol_index = bytes[0] % (1 << kEndReasonShift);
    if (protocol_index >= kStoredProtocols.size()) return std::nullopt;
    binding.kind = (bytes[0] & kKeptPortFlag) != 0 ? EventKind::kEnded : EventKind::kDeleted;
    binding.has_stamp = (bytes[0] & kStampFlag) != 0;
    binding.flow.protocol = kStoredProtocols[protocol_index];
    binding.end_reason = static_cast<nat::EndReason>(bytes[0] % kStampFlag >> kEndReasonShift);
  } else {
    binding.kind = static_cast<EventKind>(bytes[0] >> kKindShift);
    binding.flow.protocol = static_cast<packet::Protocol>(bytes[0] % (1 << kKindShift));
  }
  if (!packet::IsSupported(binding.flow.protocol)) return std::nullopt;
  VisitBindingFields(binding.time, binding.start_time, binding, bytes.size(), read_fields);
  return binding;
}

}  // namespace shardnat::flowlog
