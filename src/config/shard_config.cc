#include "config/shard_config.h"

#include <array>
#include <cstdlib>

#include "config/cluster_settings.h"
#include "config/etcd_settings.h"
#include "packet/special_address.h"
#include "store/actions.h"

namespace shardnat::config {
namespace {

// The default four slices of such a prefix are each as large as a session table can be.
constexpr int kMinPrefixLength = nat::kMinSlicePrefixLength - 2;
// Leaves time to replace a hung worker within the promised 3 s.

// RFC 1918 and RFC 6598. The underlay, etcd and the admin APIs are normally in one of these.
constexpr std::array<Ipv4Prefix, 4> kPrivatePrefixes = {
    {{Ipv4Address::FromOctets(10, 0, 0, 0), 8},
     {Ipv4Address::FromOctets(100, 64, 0, 0), 10},
     {Ipv4Address::FromOctets(172, 16, 0, 0), 12},
     {Ipv4Address::FromOctets(192, 168, 0, 0), 16}}};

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

usage::Settings ReadUsageSettings(TomlReader& reader, const flowlog::Settings& flow_log) {
  usage::Settings settings;
  if (!flow_log.directory.empty()) settings.directory = flow_log.directory / "usage";
  reader.Read("usage.directory", settings.directory);
  reader.Read("usage.retention_days", settings.retention_days, MakeNumberParser<uint16_t>(2, 4000));
  return settings;
}

void ReadFabricSettings(TomlReader& reader, ShardConfig& config) {
  constexpr uint8_t kMaxUnreservedTable = 252;
  shard::ShardConfig& core = config.core;
  core.slice_addresses = ReadSliceAddresses(reader);
  reader.Read("bgp.kernel_table", config.bgp_kernel_table,
              MakeNumberParser<uint8_t>(1, kMaxUnreservedTable));
  reader.Read("bgp.route_propagation", core.replication.relay_period);
  if (!core.slice_addresses) {
    core.routers = ReadRouters(reader);
  } else if (config.node.listen.port != core.slice_addresses->port) {
    reader.CheckStatus("listen", MakeInvalidArgument("the port must equal bgp.tunnel_port ({})",
                                                     core.slice_addresses->port));
  }
}

// The result includes the addresses of the shard and of the fabric in `config`.
std::vector<Ipv4Prefix> ReadBlockedDestinations(TomlReader& reader, const ShardConfig& config) {
  std::vector<Ipv4Prefix> prefixes;
  reader.ReadArray("blocked_destinations", prefixes, ParseIpv4Prefix);
  bool blocks_private_destinations = true;
  reader.Read("block_private_destinations", blocks_private_destinations);
  if (blocks_private_destinations) {
    prefixes.insert(prefixes.end(), kPrivatePrefixes.begin(), kPrivatePrefixes.end());
  }
  prefixes.push_back({config.node.listen.address});
  if (config.core.slice_addresses) prefixes.push_back(config.core.slice_addresses->prefix);
  for (const wire::RouterAddress& router : config.core.routers) {
    prefixes.push_back({router.endpoint.address});
  }
  return prefixes;
}

fastpath::Config ReadFastPathConfig(TomlReader& reader, const shard::ShardConfig& core,
                                    Ipv4Prefix prefix) {
  fastpath::Config config = {.shard = core.id,
                             .worker_count = static_cast<uint32_t>(core.worker_count),
                             .session_capacity = fastpath::GetDefaultSessionCapacity(
                                 prefix, store::kDefaultSliceCount, core.worker_count),
                             .tunnel_mtu = core.slice.nat.tunnel_mtu,
                             .max_packet_age = core.link.max_packet_age};
  reader.Read("fast_path.session_capacity", config.session_capacity);
  reader.Read("fast_path.vm_capacity", config.vm_capacity);
  reader.Read("fast_path.worker_packet_rate", config.worker_packet_rate);
  reader.Read("fast_path.worker_packet_burst", config.worker_packet_burst);
  reader.CheckStatus("fast_path", fastpath::ValidateConfig(config));
  return config;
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
  // No default is safe: only the operator knows which machines fail together.
  reader.Read(reader.Require("failure_domain"), config.failure_domain);
  reader.Read("hold_queue_bytes", core.hold_queue_bytes);
  const ClusterSettings cluster = ReadClusterSettings(reader);
  core.link = cluster.link;
  core.replication = cluster.replication;
  core.slice.nat = cluster.nat;
  ReadFabricSettings(reader, config);
  config.fast_path = ReadFastPathConfig(reader, core, config.prefix);
  core.blocked_destinations = ReadBlockedDestinations(reader, config);
  config.uplink = ReadUplinkSettings(reader);
  config.etcd = ReadEtcdSettings(reader);
  config.flow_log = ReadFlowLogSettings(reader);
  config.usage = ReadUsageSettings(reader, config.flow_log);
  core.cluster_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  if (config.node.listen.address == Ipv4Address() || config.node.listen.port == 0) {
    return MakeInvalidArgument(
        "listen: other shards connect to it, so {} needs a specific address and port",
        ToString(config.node.listen));
  }
  RETURN_IF_ERROR(shard::ValidateShardConfig(core));
  RETURN_IF_ERROR(flowlog::ValidateSettings(config.flow_log));
  config.node.shared = ListSharedSettings(core);
  return config;
}

}  // namespace shardnat::config
