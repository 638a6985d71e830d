#include "wire/keys.h"

#include <sodium.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "wire/hex.h"
#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr char kKeyPrefix[] = "v1:";

}  // namespace

absl::Status ValidateKeyRing(const KeyRing& keys) {
  if (keys.empty() || keys.size() > kMaxKeyCount) {
    return MakeInvalidArgument("found {} keys, expected 1 to {}", keys.size(), kMaxKeyCount);
  }
  return absl::OkStatus();
}

Key GenerateKey(Random& random) {
  Key key;
  random.FillBytes(key);
  return key;
}

std::string FormatKeyRing(const KeyRing& keys) {
  std::string text;
  for (const Key& key : keys) text += fmt::format("{}{}\n", kKeyPrefix, FormatHex(key));
  return text;
}

absl::StatusOr<KeyRing> ParseKeyRing(std::string_view text) {
  KeyRing keys;
  int line_number = 0;
  const absl::string_view lines(text.data(), text.size());
  for (absl::string_view line : absl::StrSplit(lines, '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    if (!absl::ConsumePrefix(&line, kKeyPrefix) ||
        !ParseHex({line.data(), line.size()}, keys.emplace_back())) {
      return MakeInvalidArgument("line {} is not a key: expected \"{}\" and 64 hexadecimal digits",
                                 line_number, kKeyPrefix);
    }
  }
  RETURN_IF_ERROR(ValidateKeyRing(keys));
  return keys;
}

Key DeriveNodeKey(const Key& cluster_key, PeerKind kind, uint32_t node) {
  const std::array<uint32_t, 2> identity = {ToNumber(kind), node};
  return DeriveKey(cluster_key, "node key", EncodeRecord(identity));
}

KeyRing DeriveNodeKeys(const KeyRing& cluster_keys, PeerKind kind, uint32_t node) {
  KeyRing keys;
  for (const Key& key : cluster_keys) keys.push_back(DeriveNodeKey(key, kind, node));
  return keys;
}

Key DeriveKey(const Key& key, std::string_view purpose, Bytes message) {
  Key result;
  const auto purpose_size = static_cast<uint8_t>(purpose.size());
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), result.size());
  crypto_generichash_update(&state, &purpose_size, 1);
  crypto_generichash_update(&state, AsBytes(purpose).data(), purpose_size);
  crypto_generichash_update(&state, message.data(), message.size());
  crypto_generichash_final(&state, result.data(), result.size());
  return result;
}

Signature SignMessage(const Key& key, std::string_view purpose, Bytes message) {
  const Key digest = DeriveKey(key, purpose, message);
  Signature signature;
  std::copy_n(digest.begin(), signature.size(), signature.begin());
  return signature;
}

bool VerifySignature(const Key& key, std::string_view purpose, Bytes message,
                     const Signature& signature) {
  return crypto_verify_16(SignMessage(key, purpose, message).data(), signature.data()) == 0;
}

}  // namespace shardnat::wire
