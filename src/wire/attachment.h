#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "wire/keys.h"

namespace shardnat::wire {

// Authorizes `host` to send and receive for one VM.
struct Attachment {
  VmId vm{};
  TenantId tenant{};
  Ipv4Address inside_address;
  HostId host{};
  uint32_t move_counter = 0;  // Of two attachments of a VM, the greater counter supersedes.
  Signature signature{};      // Of the fields above, by a cluster key.

  bool operator==(const Attachment&) const = default;
};

// Returns `attachment` with its signature set.
Attachment SignAttachment(const Key& cluster_key, Attachment attachment);
bool VerifyAttachment(const KeyRing& cluster_keys, const Attachment& attachment);

// The token that an operator passes to a host: "v1:VM:TENANT:ADDRESS:HOST:MOVES:SIGNATURE".
std::string FormatAttachment(const Attachment& attachment);
absl::StatusOr<Attachment> ParseAttachment(std::string_view text);

}  // namespace shardnat::wire
