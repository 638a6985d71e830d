#include "wire/attachment.h"

#include <algorithm>
#include <cstddef>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "wire/hex.h"
#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr std::string_view kPurpose = "attachment";
constexpr size_t kFieldCount = 7;

Bytes GetSignedBytes(const Attachment& attachment) {
  return EncodeRecord(attachment).first(offsetof(Attachment, signature));
}

absl::Status MakeFieldError(std::string_view field) {
  return MakeInvalidArgument(
      "the attachment has an invalid {}: expected v1:VM:TENANT:ADDRESS:HOST:MOVES:SIGNATURE",
      field);
}

}  // namespace

Attachment SignAttachment(const Key& cluster_key, Attachment attachment) {
  attachment.signature = SignMessage(cluster_key, kPurpose, GetSignedBytes(attachment));
  return attachment;
}

bool VerifyAttachment(const KeyRing& cluster_keys, const Attachment& attachment) {
  return std::any_of(cluster_keys.begin(), cluster_keys.end(), [&](const Key& key) {
    return VerifySignature(key, kPurpose, GetSignedBytes(attachment), attachment.signature);
  });
}

std::string FormatAttachment(const Attachment& attachment) {
  return fmt::format("v1:{}:{}:{}:{}:{}:{}", ToNumber(attachment.vm), ToNumber(attachment.tenant),
                     ToString(attachment.inside_address), ToNumber(attachment.host),
                     attachment.move_counter, FormatHex(attachment.signature));
}

absl::StatusOr<Attachment> ParseAttachment(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(
      absl::StripAsciiWhitespace({text.data(), text.size()}), absl::MaxSplits(':', kFieldCount));
  if (fields.empty() || fields[0] != "v1") return MakeFieldError("version");
  if (fields.size() != kFieldCount) return MakeFieldError("field count");
  const auto vm = ParseNumber<uint64_t>(fields[1]);
  if (!vm) return MakeFieldError("VM");
  const auto tenant = ParseNumber<uint32_t>(fields[2]);
  if (!tenant) return MakeFieldError("TENANT");
  const auto address = ParseIpv4Address(fields[3]);
  if (!address.ok()) return MakeFieldError("ADDRESS");
  const auto host = ParseNumber<uint32_t>(fields[4]);
  if (!host) return MakeFieldError("HOST");
  const auto move_counter = ParseNumber<uint32_t>(fields[5]);
  if (!move_counter) return MakeFieldError("MOVES");
  Attachment attachment{VmId{*vm}, TenantId{*tenant}, *address, HostId{*host}, *move_counter};
  if (!ParseHex(fields[6], attachment.signature)) return MakeFieldError("SIGNATURE");
  return attachment;
}

}  // namespace shardnat::wire
