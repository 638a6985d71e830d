#include "load/workload/selector.h"

#include "base/number.h"
#include "base/status.h"

namespace shardnat::load {
namespace {

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<Selector> ParseBase(std::string_view text) {
  using Base = Selector::Base;
  if (text == "busiest_shard") return Selector{.base = Base::kBusiestShard};
  if (text == "all_shards") return Selector{.base = Base::kAllShards};
  if (text == "fabric") return Selector{.base = Base::kFabric};
  if (text == "control_plane") return Selector{.base = Base::kControlPlane};
  if (ConsumePrefix(text, "alias:")) {
    if (!text.empty()) return Selector{.base = Base::kAlias, .alias = std::string(text)};
  } else if (ConsumePrefix(text, "shard:")) {
    const int shard = ParseNumber<int>(text).value_or(-1);
    if (shard >= 0) return Selector{.base = Base::kShard, .shard = shard};
  } else if (ConsumePrefix(text, "router:")) {
    const int router = ParseNumber<int>(text).value_or(-1);
    if (router >= 0) return Selector{.base = Base::kRouter, .router = router};
  } else if (ConsumePrefix(text, "hosts:")) {
    const double fraction = ParseNumber<double>(text).value_or(0);
    if (fraction > 0 && fraction <= 1) {
      return Selector{.base = Base::kHosts, .host_fraction = fraction};
    }
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<Selector> ParseSelector(std::string_view text) {
  std::string_view remainder = text;
  std::vector<Selector::Relation> relations;
  while (true) {
    if (ConsumePrefix(remainder, "buddy_of:")) {
      relations.push_back(Selector::Relation::kBuddyOf);
    } else if (ConsumePrefix(remainder, "announcer_of:")) {
      relations.push_back(Selector::Relation::kAnnouncerOf);
    } else if (ConsumePrefix(remainder, "machine_of:")) {
      relations.push_back(Selector::Relation::kMachineOf);
    } else {
      break;
    }
  }
  std::optional<Selector> selector = ParseBase(remainder);
  if (!selector) {
    return MakeInvalidArgument(
        "invalid selector \"{}\": expected shard:N, alias:NAME, busiest_shard, buddy_of:SELECTOR, "
        "announcer_of:SELECTOR, machine_of:SELECTOR, all_shards, hosts:FRACTION, router:N, "
        "fabric or control_plane",
        text);
  }
  selector->relations.assign(relations.rbegin(), relations.rend());
  return *selector;
}

}  // namespace shardnat::load
