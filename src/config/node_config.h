#pragma once

// The configuration keys that every kind of node has. See docs/configuration.md.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/node_core.h"
#include "config/shared_settings.h"
#include "config/toml_reader.h"
#include "tunnel/slice_addresses.h"
#include "wire/keys.h"
#include "wire/peer.h"

namespace shardnat::config {

// The keys behind admin::ServerOptions.
struct AdminSettings {
  std::filesystem::path socket;
  std::optional<Endpoint> listen;
  std::filesystem::path token_file;
  std::filesystem::path monitoring_token_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct ProcessSettings {
  int nice = -10;
  // Runs the workers under SCHED_RR if positive, so that no ordinary process delays a heartbeat.
  // Off by default, because an overloaded worker then starves everything else on its CPU. Turn it
  // on if the machine is shared with batch work. See journal/event-loop.md.
  int realtime_priority = 0;
  std::vector<int> cpus;  // Worker N is pinned to entry N modulo the size. Empty for no pinning.
  // A worker sends its output at most this often, in fuller datagrams. Off by default, because each
  // hop then adds half of it as delay. Turn it on if the underlay limits datagrams per second. See
  // journal/scale.md.
  Duration batch_interval{};
  Duration shutdown_timeout = 30s;
};

struct NodeSettings {
  std::string name;  // Such as "shard-0".
  Endpoint listen;   // The base endpoint. Port 0 picks free ports.
  int worker_count = 1;
  // Holds the burst of a replay after a failover.
  int socket_buffer_bytes = 32 << 20;
  // In a BPF file system. The node pins its tables in a subdirectory with its name.
  std::filesystem::path bpf_directory = "/run/shardnat/bpf";
  AdminSettings admin;
  ProcessSettings process;
  Event::Severity log_level = Event::Severity::kInfo;
  Document document;  // All keys as written.
  SharedSettings shared;
};

struct DeviceLocation {
  std::string name;
  std::filesystem::path network_namespace;  // Empty for that of the process.

  bool operator==(const DeviceLocation&) const = default;
};

// Reads all fields but `name`, `listen`, `worker_count` and `shared`, whose keys depend on the kind
// of node.
NodeSettings ReadNodeSettings(TomlReader& reader);
// Reads `workers`.
int ReadWorkerCount(TomlReader& reader);
// Reads `listen`, which must leave a range of ports for `worker_count` workers.
Endpoint ReadListenEndpoint(TomlReader& reader, int worker_count);
wire::KeyRing ReadKeys(TomlReader& reader);
std::vector<wire::RouterAddress> ReadRouters(TomlReader& reader);
// Returns nothing unless the node uses the BGP fabric, and so has no routers.
std::optional<tunnel::SliceAddresses> ReadSliceAddresses(TomlReader& reader);
absl::StatusOr<std::string> ParseInterfaceName(std::string_view text);
// Reads `device` and `network_namespace` under `key_prefix`.
DeviceLocation ReadDeviceLocation(TomlReader& reader, const std::string& key_prefix);

// Fails, naming the key, if the two differ in a key that needs a restart.
absl::Status ValidateReload(const NodeSettings& running, const NodeSettings& reloaded);

}  // namespace shardnat::config
