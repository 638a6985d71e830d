#include "admin/token.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "base/random.h"
#include "base/status.h"
#include "os/file.h"

namespace shardnat::admin {

std::string GenerateToken() {
  std::array<uint8_t, 32> bytes;
  Random::CreateFromEntropy().FillBytes(bytes);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

absl::StatusOr<std::string> ReadTokenFile(const std::filesystem::path& path) {
  constexpr size_t kMinTokenSize = 16;
  ASSIGN_OR_RETURN(std::string token, os::ReadSecretFile(path));
  if (token.size() < kMinTokenSize ||
      !std::all_of(token.begin(), token.end(), absl::ascii_isgraph)) {
    return MakeInvalidArgument(
        "{} must hold one token of at least {} printable characters; create it with `shardnat key "
        "generate-token`",
        path.native(), kMinTokenSize);
  }
  return token;
}

bool IsAuthorized(const std::string& header, std::string_view token) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(header, absl::MaxSplits(' ', 1));
  std::string candidate;
  if (absl::EqualsIgnoreCase(parts.first, "Bearer")) {
    candidate = parts.second;
  } else if (absl::EqualsIgnoreCase(parts.first, "Basic") &&
             absl::Base64Unescape(parts.second, &candidate)) {
    candidate.erase(0, candidate.find(':') + 1);
  }
  return !token.empty() && candidate.size() == token.size() &&
         sodium_memcmp(candidate.data(), token.data(), token.size()) == 0;
}

}  // namespace shardnat::admin
