#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "admin/client.h"
#include "config/source.h"
#include "etcd/client.h"

namespace shardnat::operations {

// Admin addresses by node name.
using NodeAddresses = std::map<std::string, admin::Address>;

// How commands reach a cluster. See deploy/examples/operator.toml.
struct OperatorConfig {
  etcd::ClientConfig etcd;
  NodeAddresses nodes;  // A shard or host that is not listed is found through its registration.
  std::string admin_token;
  std::string host_admin_token;                    // Hosts are not trusted with `admin_token`.
  std::map<std::string, std::string> node_tokens;  // They take precedence over those two.
  std::map<std::string, Ipv4Address> tunnel_addresses;
  std::filesystem::path admin_ca_file;  // Empty if no node uses TLS.
  std::set<std::string> nodes_without_tls;
  std::filesystem::path cluster_key_file;   // Needed only to sign attachments.
  std::filesystem::path network_namespace;  // From which to connect; empty for the caller's.

  admin::Credentials GetCredentials(const std::string& node) const;
};

std::filesystem::path GetOperatorConfigPath(const std::filesystem::path& state_directory);
absl::StatusOr<OperatorConfig> LoadOperatorConfig(const config::Source& source);

}  // namespace shardnat::operations
