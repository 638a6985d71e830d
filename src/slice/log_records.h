#pragma once

// The records that a slice logs beside those of its session table.

#include <google/protobuf/message_lite.h>

#include <array>
#include <cstdint>

#include "base/check.h"
#include "base/status.h"
#include "nat/records.h"
#include "replication/replicated_state.h"

namespace shardnat::slice {

// The first byte of a record.
inline constexpr uint8_t kVersionFloorRecordType = nat::kRecordTypeLimit;
inline constexpr uint8_t kReferralRecordType = nat::kRecordTypeLimit + 1;
inline constexpr uint8_t kClosureRecordType = nat::kRecordTypeLimit + 2;
inline constexpr uint8_t kVmLocationRecordType = nat::kRecordTypeLimit + 3;
inline constexpr uint8_t kRateBucketRecordType = nat::kRecordTypeLimit + 4;
inline constexpr uint8_t kAddressRecordType = nat::kRecordTypeLimit + 8;
// Only saved. It lists addresses in the order of their port indexes.
inline constexpr uint8_t kAddressOrderRecordType = nat::kRecordTypeLimit + 15;

// Writes `type` and `message`, which must fit, to `output`. Returns the size.
inline size_t WriteRecord(uint8_t type, const google::protobuf::MessageLite& message,
                          MutableBytes output) {
  output.front() = type;
  SHARDNAT_CHECK(message.SerializeToArray(output.data() + 1, output.size() - 1));
  return 1 + message.GetCachedSize();
}

inline replication::LogIndex LogRecord(uint8_t type, const google::protobuf::MessageLite& message,
                                       replication::Log& log) {
  std::array<uint8_t, replication::kMaxRecordSize> buffer;
  return log.Append({buffer.data(), WriteRecord(type, message, buffer)});
}

// `record` starts with its type.
inline absl::Status ParseRecord(Bytes record, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(record.data() + 1, record.size() - 1)) return absl::OkStatus();
  return MakeInvalidArgument("log record of type {} is malformed", record.front());
}

}  // namespace shardnat::slice
