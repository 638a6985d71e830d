#include "admin/address.h"

#include <fcntl.h>

#include "base/status.h"
#include "os/file.h"

namespace shardnat::admin {

absl::StatusOr<Address> ParseAddress(std::string_view text) {
  if (text.starts_with('/')) return Address(std::filesystem::path(text));
  const absl::StatusOr<Endpoint> endpoint = ParseEndpoint(text);
  if (endpoint.ok()) return Address(*endpoint);
  return MakeInvalidArgument("'{}' is neither the absolute path of a socket nor ADDRESS:PORT",
                             text);
}

absl::StatusOr<ShortSocketPath> ShortenSocketPath(const std::filesystem::path& path) {
  ShortSocketPath alias;
  ASSIGN_OR_RETURN(alias.directory, os::OpenFile(path.parent_path() / ".", O_PATH | O_DIRECTORY));
  alias.path = os::GetDescriptorPath(alias.directory) / path.filename();
  return alias;
}

}  // namespace shardnat::admin
