#pragma once

// The big-endian encoding of integers, enumerations and endpoints in fixed-size records. Each
// function advances `cursor`, whose bounds the caller has checked.

#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"

namespace shardnat {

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

inline void WriteField(uint8_t*& cursor, Endpoint endpoint) {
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

inline void ReadField(const uint8_t*& cursor, Endpoint& endpoint) {
  ReadField(cursor, endpoint.address.value);
  ReadField(cursor, endpoint.port);
}

}  // namespace shardnat
