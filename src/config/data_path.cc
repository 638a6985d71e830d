#include "config/data_path.h"

namespace shardnat::config {
namespace {

absl::StatusOr<bool> ParseIsRouted(std::string_view text) {
  if (text == "linked" || text == "routed") return text == "routed";
  return MakeInvalidArgument("expected 'linked' or 'routed', but got '{:.64}'", text);
}

}  // namespace

DataPathSettings ReadDataPathSettings(TomlReader& reader) {
  DataPathSettings settings;
  reader.Read("data_path", settings.is_routed, ParseIsRouted);
  reader.Read("fast_path.xdp", settings.uses_xdp);
  return settings;
}

}  // namespace shardnat::config
