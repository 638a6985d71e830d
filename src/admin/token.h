#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace shardnat::admin {

std::string GenerateToken();

// Refuses a file that other users can access, and a token that is short or not printable.
absl::StatusOr<std::string> ReadTokenFile(const std::filesystem::path& path);

// Whether the HTTP Authorization header `header` carries `token`, as a bearer token or as the
// password of any user. The time taken does not depend on the content of `token`.
bool IsAuthorized(const std::string& header, std::string_view token);

}  // namespace shardnat::admin
