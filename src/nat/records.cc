#include "nat/records.h"

#include "base/check.h"
#include "base/field_codec.h"
#include "base/status.h"

namespace shardnat::nat {
namespace {

static_assert(std::variant_size_v<Record> < kRecordTypeLimit);

// Decodes `input` as the alternative of Record that its type byte names, trying kIndex and up.
template <size_t kIndex = 0>
absl::StatusOr<Record> DecodeAlternative(Bytes& input) {
  if constexpr (kIndex == std::variant_size_v<Record>) {
    return MakeInvalidArgument("unsupported session record type {}", input[0]);
  } else {
    if (input[0] != kIndex + 1) return DecodeAlternative<kIndex + 1>(input);
    std::variant_alternative_t<kIndex, Record> record;
    size_t size = 1;
    record.VisitFields([&](const auto&... fields) { size += (GetEncodedSize(fields) + ...); });
    if (input.size() < size) {
      return MakeInvalidArgument("session record of type {} has {} bytes, expected {}", input[0],
                                 input.size(), size);
    }
    const uint8_t* cursor = &input[1];
    record.VisitFields([&](auto&... fields) { (ReadField(cursor, fields), ...); });
    input = input.subspan(size);
    return Record(record);
  }
}

}  // namespace

size_t EncodeRecord(Record record, MutableBytes output) {
  SHARDNAT_CHECK(output.size() >= kMaxEncodedRecordSize);
  uint8_t* cursor = output.data();
  *cursor++ = record.index() + 1;
  const auto write_fields = [&](const auto&... fields) { (WriteField(cursor, fields), ...); };
  std::visit([&](auto& alternative) { alternative.VisitFields(write_fields); }, record);
  return cursor - output.data();
}

absl::StatusOr<Record> DecodeRecord(Bytes& input) { return DecodeAlternative(input); }

}  // namespace shardnat::nat
