#include "config/key_file.h"

#include "base/status.h"
#include "os/file.h"

namespace shardnat::config {

absl::StatusOr<wire::KeyRing> ReadKeyFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, os::ReadSecretFile(path));
  absl::StatusOr<wire::KeyRing> keys = wire::ParseKeyRing(text);
  if (keys.ok()) return keys;
  return MakeInvalidArgument("{}: {}", path.string(), std::string(keys.status().message()));
}

}  // namespace shardnat::config
