#include "tunnel/attachment_token.h"

#include <fmt/format.h>
#include <sodium.h>

#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "tunnel/host_probe_key.h"
#include "tunnel/keys.h"
#include "wire/hex.h"
#include "wire/records.h"

namespace shardnat::tunnel {
namespace {

using Plaintext = std::array<MacKey, 2>;
static_assert(sizeof(WrappedKeys::ciphertext) == sizeof(Plaintext) + crypto_secretbox_MACBYTES);

// A wrapping key only ever encrypts one plaintext, so the nonce can be constant.
constexpr std::array<uint8_t, crypto_secretbox_NONCEBYTES> kNonce{};

constexpr size_t kV1FieldCount = 7;
constexpr size_t kV2FieldCount = 11;

AttachmentId MakeId(const wire::Attachment& attachment, const WrappedKeys& keys) {
  return {.vm = attachment.vm,
          .tenant = attachment.tenant,
          .move_counter = attachment.move_counter,
          .host_address = keys.host_endpoint.address,
          .host_port = keys.host_endpoint.port,
          .key_id = keys.key_id};
}

wire::Key DeriveWrappingKey(const wire::Key& host_key, const AttachmentId& id,
                            Ipv4Address inside_address) {
  return wire::DeriveKey(wire::DeriveKey(host_key, "wrap attachment", wire::EncodeRecord(id)),
                         "wrap address", wire::EncodeRecord(inside_address));
}

absl::Status MakeFieldError(std::string_view field) {
  return MakeInvalidArgument(
      "the attachment has an invalid {}: expected "
      "v2:VM:TENANT:ADDRESS:HOST:MOVES:SIGNATURE:HOST_ADDRESS:HOST_PORT:KEY_ID:KEYS",
      field);
}

}  // namespace

AttachmentToken IssueToken(const wire::Key& cluster_key, const wire::Attachment& attachment,
                           Endpoint host_endpoint) {
  AttachmentToken token{wire::SignAttachment(cluster_key, attachment)};
  if (!IsTunnelEndpoint(host_endpoint)) return token;
  const ClusterKey key = DeriveClusterKey(cluster_key);
  WrappedKeys keys{host_endpoint, key.id};
  const AttachmentId id = MakeId(attachment, keys);
  const Plaintext plaintext = {
      DeriveAttachmentKey(key.attachment_key, id, attachment.inside_address),
      DeriveHostProbeKey(key.probe_key, GetHostPath(attachment.host))};
  const wire::Key host_key =
      wire::DeriveNodeKey(cluster_key, wire::PeerKind::kHost, ToNumber(attachment.host));
  crypto_secretbox_easy(keys.ciphertext.data(), wire::EncodeRecord(plaintext).data(),
                        sizeof(plaintext), kNonce.data(),
                        DeriveWrappingKey(host_key, id, attachment.inside_address).data());
  token.keys = keys;
  return token;
}

std::optional<AttachmentKeys> UnwrapKeys(const AttachmentToken& token,
                                         const wire::KeyRing& host_keys) {
  if (!token.keys) return std::nullopt;
  const WrappedKeys& keys = *token.keys;
  const AttachmentId id = MakeId(token, keys);
  for (const wire::Key& host_key : host_keys) {
    Plaintext plaintext;
    if (crypto_secretbox_open_easy(reinterpret_cast<uint8_t*>(plaintext.data()),
                                   keys.ciphertext.data(), keys.ciphertext.size(), kNonce.data(),
                                   DeriveWrappingKey(host_key, id, token.inside_address).data()) ==
        0) {
      return AttachmentKeys{id, plaintext[0], plaintext[1]};
    }
  }
  return std::nullopt;
}

std::string FormatToken(const AttachmentToken& token) {
  std::string text = wire::FormatAttachment(token);
  if (!token.keys) return text;
  return fmt::format("v2{}:{}:{}:{}", text.substr(text.find(':')),
                     ToString(token.keys->host_endpoint), ToNumber(token.keys->key_id),
                     wire::FormatHex(token.keys->ciphertext));
}

absl::StatusOr<AttachmentToken> ParseToken(std::string_view text) {
  std::vector<std::string> fields = absl::StrSplit(
      absl::StripAsciiWhitespace({text.data(), text.size()}), absl::MaxSplits(':', kV2FieldCount));
  if (fields[0] == "v1") {
    ASSIGN_OR_RETURN(const wire::Attachment attachment, wire::ParseAttachment(text));
    return AttachmentToken{attachment};
  }
  if (fields[0] != "v2") return MakeFieldError("version");
  if (fields.size() != kV2FieldCount) return MakeFieldError("field count");
  const auto endpoint = ParseEndpoint(fields[7] + ":" + fields[8]);
  if (!endpoint.ok()) return MakeFieldError("HOST_ADDRESS or HOST_PORT");
  const auto key_id = ParseNumber<uint16_t>(fields[9]);
  if (!key_id) return MakeFieldError("KEY_ID");
  WrappedKeys keys{*endpoint, KeyId{*key_id}};
  if (!wire::ParseHex(fields[10], keys.ciphertext)) return MakeFieldError("KEYS");
  fields[0] = "v1";
  fields.resize(kV1FieldCount);
  ASSIGN_OR_RETURN(const wire::Attachment attachment,
                   wire::ParseAttachment(fmt::format("{}", fmt::join(fields, ":"))));
  return AttachmentToken{attachment, keys};
}

}  // namespace shardnat::tunnel
