#pragma once

// Control messages are arrays of fixed-size records, whose wire form is their form in memory.

#include <cstring>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/bytes.h"

namespace shardnat::wire {

// A struct with no padding. Every bit pattern must be a value, so it must not contain a bool.
template <typename Value>
concept WireRecord = std::has_unique_object_representations_v<Value>;

template <WireRecord Record>
Bytes EncodeRecord(const Record& record) {
  return {reinterpret_cast<const uint8_t*>(&record), sizeof(record)};
}

template <WireRecord Record>
Bytes EncodeRecords(const std::vector<Record>& records) {
  return {reinterpret_cast<const uint8_t*>(records.data()), records.size() * sizeof(Record)};
}

// Decodes the start of `bytes`. Returns nullopt if it is too short.
template <WireRecord Record>
std::optional<Record> DecodeRecord(Bytes bytes) {
  if (bytes.size() < sizeof(Record)) return std::nullopt;
  return LoadUnaligned<Record>(bytes.data());
}

// Ignores an incomplete record at the end.
template <WireRecord Record>
std::vector<Record> DecodeRecords(Bytes bytes) {
  std::vector<Record> records(bytes.size() / sizeof(Record));
  if (!records.empty()) std::memcpy(records.data(), bytes.data(), records.size() * sizeof(Record));
  return records;
}

}  // namespace shardnat::wire
