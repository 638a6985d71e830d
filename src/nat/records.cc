#include "nat/records.h"

#include "base/check.h"
#include "base/status.h"

namespace shardnat::nat {
namespace {

static_assert(std::variant_size_v<Record> < kRecordTypeLimit);

template <typename Field>
constexpr size_t GetEncodedSize(const Field&) {
  return sizeof(Field);
}

constexpr size_t GetEncodedSize(const Endpoint&) { return sizeof(uint32_t) + sizeof(uint16_t); }

template <typename Field>
void WriteField(uint8_t*& cursor, Field field) {
  const uint64_t big_endian = htobe64(static_cast<uint64_t>(field) << (64 - 8 * sizeof(Field)));
  std::memcpy(cursor, &big_endian, sizeof(Field));
  cursor += sizeof(Field);
}

void WriteField(uint8_t*& cursor, Endpoint endpoint) {
  WriteField(cursor, endpoint.address.value);
  WriteField(cursor, endpoint.port);
}

template <typename Field>
void ReadField(const uint8_t*& cursor, Field& field) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, cursor, sizeof(Field));
  field = static_cast<Field>(be64toh(big_endian) >> (64 - 8 * sizeof(Field)));
  cursor += sizeof(Field);
}

void ReadField(const uint8_t*& cursor, Endpoint& endpoint) {
  ReadField(cursor, endpoint.address.value);
  ReadField(cursor, endpoint.port);
}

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
