#include "config/upstream_config.h"

#include "config/cluster_settings.h"

namespace shardnat::config {
namespace {

constexpr std::string_view kNamePrefix = "upstream-";

absl::StatusOr<uint32_t> ParseUpstreamId(std::string_view text) {
  if (text.starts_with(kNamePrefix)) {
    if (const auto number = ParseNumber<uint32_t>(text.substr(kNamePrefix.size()))) return *number;
  }
  return MakeInvalidArgument("expected an id such as upstream-0, but got '{:.64}'", text);
}

}  // namespace

absl::StatusOr<UpstreamConfig> LoadUpstreamConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  UpstreamConfig config = {.node = ReadNodeSettings(reader)};
  upstream::UpstreamConfig& core = config.core;
  reader.Read(reader.Require("id"), core.id, ParseUpstreamId);
  config.node.name = fmt::format("{}{}", kNamePrefix, core.id);
  config.node.worker_count = ReadWorkerCount(reader);
  config.node.listen = ReadListenEndpoint(reader, config.node.worker_count);
  core.routers = ReadRouters(reader);
  core.link = ReadClusterSettings(reader).link;
  reader.ReadArray(reader.Require("destinations"), core.prefixes, ParseIpv4Prefix);
  reader.ReadArray("routes", config.routes, ParseIpv4Prefix);
  reader.Require("device");
  config.device = ReadDeviceLocation(reader, "");
  core.upstream_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(upstream::ValidateUpstreamConfig(core));
  return config;
}

}  // namespace shardnat::config
