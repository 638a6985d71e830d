#pragma once

// What an operator passes to a host for one VM. Commands print it and it may travel over plain
// HTTP, so its keys are encrypted with the host's node key.

#include <array>
#include <optional>
#include <string>

#include "tunnel/mac.h"
#include "wire/attachment.h"

namespace shardnat::tunnel {

struct WrappedKeys {
  Endpoint host_endpoint;  // The host agent's `listen`.
  KeyId key_id{};
  std::array<uint8_t, 48> ciphertext{};  // Two keys and an authentication tag.

  bool operator==(const WrappedKeys&) const = default;
};

struct AttachmentToken : wire::Attachment {
  std::optional<WrappedKeys> keys;  // A "v1:" token has none.

  bool operator==(const AttachmentToken&) const = default;
};

struct AttachmentKeys {
  AttachmentId id;
  MacKey tunnel_key;  // See DeriveAttachmentKey().
  MacKey probe_key;   // See DeriveHostProbeKey().
};

// Whether shards can send to a host that listens on `endpoint`.
constexpr bool IsTunnelEndpoint(Endpoint endpoint) {
  return endpoint.address != Ipv4Address{} && endpoint.port != 0;
}

// Signs `attachment`. The result has keys if IsTunnelEndpoint(host_endpoint).
AttachmentToken IssueToken(const wire::Key& cluster_key, const wire::Attachment& attachment,
                           Endpoint host_endpoint);

// Returns nullopt if `token` has no keys, if none of `host_keys` wrapped them, or if a field of
// their AttachmentId or the inside address has been changed.
std::optional<AttachmentKeys> UnwrapKeys(const AttachmentToken& token,
                                         const wire::KeyRing& host_keys);

// The text is "v2:VM:TENANT:ADDRESS:HOST:MOVES:SIGNATURE:HOST_ADDRESS:HOST_PORT:KEY_ID:KEYS", or
// without keys that of wire::FormatAttachment().
std::string FormatToken(const AttachmentToken& token);
absl::StatusOr<AttachmentToken> ParseToken(std::string_view text);

}  // namespace shardnat::tunnel
