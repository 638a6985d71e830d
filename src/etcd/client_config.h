#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"

namespace shardnat::etcd {

struct ClientConfig {
  std::vector<std::string> endpoints;  // One URL for each member, such as "https://10.0.0.1:2379".
  // PEM files. Empty for none.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;

  bool operator==(const ClientConfig&) const = default;
};

absl::Status ValidateClientConfig(const ClientConfig& config);

}  // namespace shardnat::etcd
