#include "usage/inventory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "store/queries.h"
#include "usage/holders.h"

namespace shardnat::usage {
namespace {

struct Copy {
  StoredFile file;
  ShardId holder{};

  // Prefers the source among equal copies, which spreads the reads evenly.
  auto GetRank() const {
    return std::tuple(file.name.version, !file.is_damaged, holder == file.name.id.shard);
  }
};

// Returns a shard that has answered, and holds all that `source` has copied.
std::optional<ShardId> FindCompleteHolder(const store::ClusterState& state,
                                          const Inventories& inventories, ShardId source) {
  for (const ShardId holder : SelectHolders(state, source)) {
    const auto inventory = inventories.find(holder);
    if (inventory != inventories.end() && inventory->second.synchronized_sources.contains(source)) {
      return holder;
    }
  }
  return std::nullopt;
}

void AddBestCopies(ShardId holder, const Inventory& inventory,
                   absl::btree_map<FileId, Copy>& best_copies) {
  for (const StoredFile& file : inventory.files) {
    const Copy copy{file, holder};
    Copy& best = best_copies.try_emplace(file.name.id, copy).first->second;
    if (copy.GetRank() > best.GetRank()) best = copy;
  }
}

absl::StatusOr<std::set<ShardId>> FindHoldersForSilentShard(const store::ClusterState& state,
                                                            const Inventories& inventories,
                                                            ShardId shard) {
  std::set<ShardId> holders;
  for (const auto& [source, intent] : state.intents) {
    if (std::ranges::count(SelectHolders(state, source), shard) == 0) continue;
    const std::optional<ShardId> holder = FindCompleteHolder(state, inventories, source);
    if (!holder) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "it does not answer, and no other shard is known to have all counts of {}",
                       ToString(source));
    }
    holders.insert(*holder);
  }
  return holders;
}

}  // namespace

nlohmann::json ToJson(const Inventory& inventory) {
  nlohmann::json json = {{"files", nlohmann::json::array()},
                         {"damaged_files", nlohmann::json::array()},
                         {"synchronized_sources", inventory.synchronized_sources},
                         {"open_minute", inventory.open_minute},
                         {"first_retained_minute", inventory.first_retained_minute},
                         {"next_file_start", inventory.next_file_start}};
  for (const StoredFile& file : inventory.files) {
    json[file.is_damaged ? "damaged_files" : "files"].push_back(ToString(file.name));
  }
  return json;
}

absl::StatusOr<Inventory> ParseInventory(const nlohmann::json& json) try {
  Inventory inventory = {{},
                         json.at("synchronized_sources"),
                         json.at("open_minute"),
                         json.at("first_retained_minute"),
                         json.at("next_file_start")};
  for (const bool is_damaged : {false, true}) {
    for (const nlohmann::json& text : json.at(is_damaged ? "damaged_files" : "files")) {
      const std::optional<FileName> name = ParseFileName(text.get_ref<const std::string&>());
      if (!name) return MakeInvalidArgument("{:.100} is not the name of a usage file", text.dump());
      inventory.files.push_back({*name, is_damaged});
    }
  }
  return inventory;
} catch (const nlohmann::json::exception& error) {
  return MakeInvalidArgument("malformed inventory: {}", error.what());
}

ReadPlan PlanRead(const store::ClusterState& state, const Inventories& inventories) {
  absl::btree_map<FileId, Copy> best_copies;
  for (const auto& [holder, inventory] : inventories) AddBestCopies(holder, inventory, best_copies);
  ReadPlan plan;
  for (const auto& [id, copy] : best_copies) {
    if (id.is_minute && best_copies.contains(id.GetHourFile())) continue;
    if (copy.file.is_damaged) {
      plan.gaps.push_back(fmt::format("{} is damaged on {}, and no other copy answers",
                                      ToString(copy.file.name), ToString(copy.holder)));
    } else {
      plan.files[copy.holder].push_back(copy.file.name);
    }
  }
  for (auto& [holder, names] : plan.files) {
    std::ranges::sort(names, {}, [](const FileName& name) { return name.id.start; });
  }
  for (const auto& [shard, intent] : state.intents) {
    if (intent.membership != store::Membership::kRemoved && !inventories.contains(shard)) {
      plan.silent_members.push_back(shard);
    }
  }
  if (plan.silent_members.empty()) return plan;
  for (const auto& [source, intent] : state.intents) {
    if (FindCompleteHolder(state, inventories, source)) continue;
    plan.gaps.push_back(
        fmt::format("no shard that answers is known to have all counts of {}", ToString(source)));
  }
  return plan;
}

absl::StatusOr<std::set<ShardId>> FindOtherHolders(const store::ClusterState& state,
                                                   const Inventories& inventories, ShardId shard) {
  if (!inventories.contains(shard)) return FindHoldersForSilentShard(state, inventories, shard);
  absl::btree_map<FileId, Copy> other_copies;
  Minute first_retained_minute = 0;
  for (const auto& [holder, inventory] : inventories) {
    if (holder == shard || GetMembership(state, holder) == store::Membership::kRemoved) continue;
    AddBestCopies(holder, inventory, other_copies);
    first_retained_minute = std::max(first_retained_minute, inventory.first_retained_minute);
  }
  const auto find_holder = [&](const FileId& id, uint32_t min_version) -> std::optional<ShardId> {
    const auto copy = other_copies.find(id);
    if (copy == other_copies.end() || copy->second.file.is_damaged ||
        copy->second.file.name.version < min_version) {
      return std::nullopt;
    }
    return copy->second.holder;
  };
  std::set<ShardId> holders;
  for (const auto& [name, is_damaged] : inventories.at(shard).files) {
    if (is_damaged || name.id.GetPeriod().end <= first_retained_minute) continue;
    std::optional<ShardId> holder = find_holder(name.id, name.version);
    if (!holder && name.id.is_minute) holder = find_holder(name.id.GetHourFile(), 0);
    if (!holder) {
      return MakeError(absl::StatusCode::kUnavailable, "no other member that answers has {}",
                       ToString(name));
    }
    holders.insert(*holder);
  }
  return holders;
}

}  // namespace shardnat::usage
