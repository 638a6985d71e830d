#include "config/node_config.h"

#include <sched.h>

#include <algorithm>
#include <array>

#include "config/key_file.h"
#include "io/network_interface.h"

namespace shardnat::config {
namespace {

constexpr std::array kReloadableKeyPrefixes = {"block_private_destinations",
                                               "blocked_destinations",
                                               "key_file",
                                               "log.",
                                               "routers",
                                               "timeouts.answered_dns",
                                               "timeouts.icmp",
                                               "timeouts.tcp_",
                                               "timeouts.udp",
                                               "vms"};

absl::StatusOr<Event::Severity> ParseLogLevel(std::string_view text) {
  if (text == "info") return Event::Severity::kInfo;
  if (text == "warning") return Event::Severity::kWarning;
  if (text == "error") return Event::Severity::kError;
  return MakeInvalidArgument("expected info, warning or error, but got '{:.64}'", text);
}

// Requires each entry of `document` that needs a restart to be in `other` too.
absl::Status ValidateFixedKeys(const Document& document, const Document& other) {
  for (const auto& entry : document) {
    const auto is_prefix = [&](std::string_view prefix) { return entry.first.starts_with(prefix); };
    if (std::any_of(kReloadableKeyPrefixes.begin(), kReloadableKeyPrefixes.end(), is_prefix))
      continue;
    const auto other_entry = other.find(entry.first);
    if (other_entry == other.end() || other_entry->second.items != entry.second.items) {
      return MakeFailedPrecondition("a change of '{}' needs a restart; nothing was applied",
                                    entry.first);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Ipv4Prefix> ParseTunnelPrefix(std::string_view text) {
  ASSIGN_OR_RETURN(const Ipv4Prefix prefix, ParseIpv4Prefix(text));
  if (prefix.length == tunnel::SliceAddresses::kPrefixLength) return prefix;
  return MakeInvalidArgument("expected a /{}, with an address for each slice id, but got {}",
                             tunnel::SliceAddresses::kPrefixLength, text);
}

absl::StatusOr<Duration> ParseBatchInterval(std::string_view text) {
  // With the default heartbeats, a worker that sleeps for longer considers itself stalled.
  constexpr Duration kMaxInterval = 5ms;
  ASSIGN_OR_RETURN(const Duration interval, ParseDuration(text));
  if (interval <= kMaxInterval) return interval;
  return MakeInvalidArgument("expected at most {}, but got {}", FormatDuration(kMaxInterval),
                             FormatDuration(interval));
}

}  // namespace

NodeSettings ReadNodeSettings(TomlReader& reader) {
  NodeSettings node = {.document = reader.GetDocument()};
  reader.Read("underlay.socket_buffer_bytes", node.socket_buffer_bytes,
              MakeNumberParser(1 << 16, 1 << 29));
  reader.Read("bpf_directory", node.bpf_directory);
  reader.Read("admin.socket", node.admin.socket);
  reader.Read("admin.listen", node.admin.listen, ParseEndpoint);
  reader.Read("admin.token_file", node.admin.token_file);
  reader.Read("admin.monitoring_token_file", node.admin.monitoring_token_file);
  reader.Read("admin.certificate_file", node.admin.certificate_file);
  reader.Read("admin.key_file", node.admin.key_file);
  reader.Read("process.nice", node.process.nice, MakeNumberParser(-20, 19));
  reader.Read("process.realtime_priority", node.process.realtime_priority, MakeNumberParser(0, 99));
  reader.ReadArray("process.cpus", node.process.cpus, MakeNumberParser(0, CPU_SETSIZE - 1));
  reader.Read("process.batch_interval", node.process.batch_interval, ParseBatchInterval);
  reader.Read("process.shutdown_timeout", node.process.shutdown_timeout);
  reader.Read("log.level", node.log_level, ParseLogLevel);
  return node;
}

int ReadWorkerCount(TomlReader& reader) {
  int worker_count = 1;
  reader.Read("workers", worker_count, MakeNumberParser(1, wire::kMaxWorkerCount));
  return worker_count;
}

Endpoint ReadListenEndpoint(TomlReader& reader, int worker_count) {
  Endpoint listen;
  reader.Read("listen", listen, ParseEndpoint);
  const int last_port = listen.port + worker_count * kSocketsPerWorker - 1;
  if (last_port > UINT16_MAX) {
    reader.CheckStatus("listen", MakeInvalidArgument("{} workers need the ports {} to {}",
                                                     worker_count, listen.port, last_port));
  }
  return listen;
}

wire::KeyRing ReadKeys(TomlReader& reader) {
  std::filesystem::path path;
  reader.Read(reader.Require("key_file"), path);
  if (!reader.HasKey("key_file")) return {};
  const absl::StatusOr<wire::KeyRing> keys = ReadKeyFile(path);
  return reader.CheckStatus("key_file", keys.status()) ? *keys : wire::KeyRing();
}

std::vector<wire::RouterAddress> ReadRouters(TomlReader& reader) {
  std::vector<wire::RouterAddress> routers;
  for (const std::string& prefix : reader.ListTables(reader.Require("routers"))) {
    wire::RouterAddress& router = routers.emplace_back();
    reader.Read(reader.Require(prefix + "id"), router.id, ParseRouterId);
    reader.Read(reader.Require(prefix + "endpoint"), router.endpoint, ParseEndpoint);
  }
  return routers;
}

std::optional<tunnel::SliceAddresses> ReadSliceAddresses(TomlReader& reader) {
  tunnel::SliceAddresses addresses;
  reader.Read("bgp.tunnel_prefix", addresses.prefix, ParseTunnelPrefix);
  reader.Read("bgp.tunnel_port", addresses.port, MakeNumberParser<uint16_t>(1, UINT16_MAX));
  if (!reader.HasKey("bgp.tunnel_prefix")) {
    for (const char* key : {"bgp.tunnel_port", "bgp.kernel_table", "bgp.route_propagation"}) {
      if (reader.HasKey(key))
        reader.CheckStatus(key, MakeInvalidArgument("needs bgp.tunnel_prefix"));
    }
    return std::nullopt;
  }
  if (!reader.ListTables("routers").empty()) {
    ReadRouters(reader);  // Otherwise its keys would be reported as unknown.
    reader.CheckStatus("routers", MakeInvalidArgument("must be absent with bgp.tunnel_prefix"));
  }
  return addresses;
}

absl::StatusOr<std::string> ParseInterfaceName(std::string_view text) {
  RETURN_IF_ERROR(io::ValidateInterfaceName(text));
  return std::string(text);
}

DeviceLocation ReadDeviceLocation(TomlReader& reader, const std::string& key_prefix) {
  DeviceLocation location;
  reader.Read(key_prefix + "device", location.name, ParseInterfaceName);
  reader.Read(key_prefix + "network_namespace", location.network_namespace);
  if (!location.network_namespace.empty()) reader.Require(key_prefix + "device");
  return location;
}

absl::Status ValidateReload(const NodeSettings& running, const NodeSettings& reloaded) {
  RETURN_IF_ERROR(ValidateFixedKeys(running.document, reloaded.document));
  RETURN_IF_ERROR(ValidateFixedKeys(reloaded.document, running.document));
  if (running.listen != reloaded.listen || running.worker_count != reloaded.worker_count) {
    return MakeFailedPrecondition(
        "a change of the entry of {} in 'routers' needs a restart; nothing was applied",
        running.name);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::config
