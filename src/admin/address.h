#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <variant>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "os/file_descriptor.h"

namespace shardnat::admin {

// Where an admin API listens: a Unix socket or a TCP endpoint.
using Address = std::variant<std::filesystem::path, Endpoint>;

// Accepts "/path/of/socket" and "ADDRESS:PORT".
absl::StatusOr<Address> ParseAddress(std::string_view text);

// An alias of a socket's path that fits in sockaddr_un, however long the directory's path is.
struct ShortSocketPath {
  os::FileDescriptor directory;  // `path` is valid while this is open.
  std::string path;
};

absl::StatusOr<ShortSocketPath> ShortenSocketPath(const std::filesystem::path& path);

}  // namespace shardnat::admin
