#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "flowlog/record.h"

namespace shardnat::flowlog {

// Encodes NAT44 session events (RFC 8158) as IPFIX messages for UDP (RFC 7011).
class IpfixEncoder {
 public:
  static constexpr size_t kMaxMessageSize = 1200;

  IpfixEncoder(uint32_t observation_domain, bool has_destinations)
      : observation_domain_(observation_domain), has_destinations_(has_destinations) {}

  // Calls `send` with each message for `records`, whose kinds are kCreated or kDeleted. The first
  // message of each second repeats the template.
  void EncodeMessages(WallTime now, std::span<const BindingRecord> records,
                      absl::FunctionRef<void(Bytes)> send);

 private:
  uint32_t observation_domain_;
  bool has_destinations_;
  uint32_t sequence_number_ = 0;  // The count of data records in earlier messages.
  uint32_t template_export_seconds_ = 0;
};

}  // namespace shardnat::flowlog
