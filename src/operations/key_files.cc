#include "operations/key_files.h"

#include "admin/token.h"
#include "base/number.h"
#include "base/status.h"
#include "config/key_file.h"
#include "os/file.h"

namespace shardnat::operations {
namespace {

absl::Status CreateSecretFile(const std::filesystem::path& path, std::string_view content) {
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return MakeError(absl::StatusCode::kAlreadyExists, "{} already exists", path.native());
  }
  return os::WriteFileAtomically(path, content, os::kPrivateFileMode);
}

absl::Status WriteKeyFile(const std::filesystem::path& path, const wire::KeyRing& keys) {
  RETURN_IF_ERROR(wire::ValidateKeyRing(keys));
  return os::WriteFileAtomically(path, wire::FormatKeyRing(keys), os::kPrivateFileMode);
}

wire::Key GenerateRandomKey() {
  Random random = Random::CreateFromEntropy();
  return wire::GenerateKey(random);
}

absl::StatusOr<wire::PeerId> ParseEdgeNode(std::string_view name) {
  const uint32_t number = ParseNumber<uint32_t>(name.substr(name.find('-') + 1)).value_or(0);
  if (const wire::PeerId peer{wire::PeerKind::kHost, number}; wire::GetNodeName(peer) == name) {
    return peer;
  }
  return MakeInvalidArgument(
      "expected host-N, but got '{}'; shards and routers use the cluster key", name);
}

}  // namespace

absl::Status GenerateClusterKeyFile(const std::filesystem::path& path) {
  return CreateSecretFile(path, wire::FormatKeyRing({GenerateRandomKey()}));
}

absl::Status GenerateTokenFile(const std::filesystem::path& path) {
  return CreateSecretFile(path, admin::GenerateToken() + "\n");
}

absl::Status DeriveNodeKeyFile(const std::filesystem::path& cluster_key_path, std::string_view node,
                               const std::filesystem::path& output_path) {
  ASSIGN_OR_RETURN(const wire::PeerId peer, ParseEdgeNode(node));
  ASSIGN_OR_RETURN(const wire::KeyRing keys, config::ReadKeyFile(cluster_key_path));
  if (std::error_code error; std::filesystem::equivalent(cluster_key_path, output_path, error)) {
    return MakeInvalidArgument("the output {} is the cluster key file", output_path.native());
  }
  return WriteKeyFile(output_path, wire::DeriveNodeKeys(keys, peer.kind, peer.node));
}

absl::Status AppendNewKey(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(wire::KeyRing keys, config::ReadKeyFile(path));
  keys.push_back(GenerateRandomKey());
  return WriteKeyFile(path, keys);
}

absl::Status RemoveOldKeys(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, config::ReadKeyFile(path));
  return WriteKeyFile(path, {keys.back()});
}

}  // namespace shardnat::operations
