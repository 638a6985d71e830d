#include "config/shard_config.h"

#include <cstdlib>

#include "config/cluster_settings.h"
#include "config/destination_settings.h"
#include "config/etcd_settings.h"
#include "config/fast_path_keys.h"
#include "packet/special_address.h"

namespace shardnat::config {
namespace {

// The default four slices of such a prefix are each as large as a session table can be.
constexpr int kMinPrefixLength = nat::kMinSlicePrefixLength - 2;
// Leaves time to replace a hung worker within the promised 3 s.
constexpr Duration kMaxWorkerTimeout = 2s;

absl::StatusOr<Ipv4Prefix> ParsePublicPrefix(std::string_view text) {
  ASSIGN_OR_RETURN(const Ipv4Prefix prefix, ParseIpv4Prefix(text));
  if (prefix.length < kMinPrefixLength) {
    return MakeInvalidArgument("{} is too large; expected a /{} to a /32", text, kMinPrefixLength);
  }
  if (packet::IsSpecialPurposeAddress(prefix.base)) {
    return MakeInvalidArgument("{} is a special-purpose range that cannot be routed", text);
  }
  return prefix;
}

flowlog::Settings ReadFlowLogSettings(TomlReader& reader) {
  flowlog::Settings settings;
  if (const char* state_directory = std::getenv("STATE_DIRECTORY")) {  // systemd sets it.
    settings.directory = std::filesystem::path(state_directory) / "flow-log";
  }
  reader.Read("flow_log.directory", settings.directory);
  reader.Read("flow_log.max_size_mib", settings.max_size_mib, MakeNumberParser<uint32_t>());
  reader.Read("flow_log.min_size_mib", settings.min_size_mib);
  reader.Read("flow_log.min_free_percent", settings.min_free_percent);
  reader.Read("flow_log.log_destinations", settings.log_destinations);
  reader.Read("flow_log.ipfix_collector", settings.ipfix_collector, ParseEndpoint);
  return settings;
}

}  // namespace

absl::StatusOr<ShardConfig> LoadShardConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  ShardConfig config = {.node = ReadNodeSettings(reader)};
  shard::ShardConfig& core = config.core;
  reader.Read(reader.Require("id"), core.id, ParseShardId);
  config.node.name = ToString(core.id);
  config.node.worker_count = core.worker_count = ReadWorkerCount(reader);
  reader.Require("listen");
  config.node.listen = ReadListenEndpoint(reader, core.worker_count);
  reader.Read(reader.Require("prefix"), config.prefix, ParsePublicPrefix);
  config.failure_domain = ToString(config.node.listen.address);  // Identifies the machine.
  reader.Read("failure_domain", config.failure_domain);
  reader.Read("hold_queue_bytes", core.hold_queue_bytes);
  reader.Read("failover.process_heartbeat", config.has_process_heartbeat);
  reader.Read("failover.worker_timeout", config.worker_timeout);
  core.routers = ReadRouters(reader);
  const ClusterSettings cluster = ReadClusterSettings(reader);
  core.link = cluster.link;
  core.replication = cluster.replication;
  core.slice.nat = cluster.nat;
  config.data_path = cluster.data_path;
  if (config.data_path.is_routed) {
    config.fast_path = {.shard = core.id,
                        .worker_count = static_cast<uint32_t>(core.worker_count),
                        .tunnel_mtu = core.slice.nat.tunnel_mtu,
                        .max_packet_age = core.link.max_packet_age};
    ReadFastPathKeys(reader, config.fast_path);
    core.blocked_destinations = ReadBlockedDestinations(reader);
    core.blocked_destinations.push_back({config.node.listen.address});
    for (const wire::RouterAddress& router : core.routers) {
      core.blocked_destinations.push_back({router.endpoint.address});
    }
  }
  config.etcd = ReadEtcdSettings(reader);
  config.flow_log = ReadFlowLogSettings(reader);
  core.cluster_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  if (config.node.listen.address == Ipv4Address() || config.node.listen.port == 0) {
    return MakeInvalidArgument(
        "listen: other shards connect to it, so {} needs a specific address and port",
        ToString(config.node.listen));
  }
  if (config.worker_timeout > kMaxWorkerTimeout) {
    return MakeInvalidArgument("failover.worker_timeout is {}, expected at most {}",
                               FormatDuration(config.worker_timeout),
                               FormatDuration(kMaxWorkerTimeout));
  }
  RETURN_IF_ERROR(shard::ValidateShardConfig(core));
  RETURN_IF_ERROR(flowlog::ValidateSettings(config.flow_log));
  return config;
}

}  // namespace shardnat::config
