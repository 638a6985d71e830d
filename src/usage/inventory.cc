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

  auto GetRank() const {
    return std::tuple(file.name.version, !file.is_damaged, holder == file.name.id.shard);
  }
};

// Pinned files have keys of their own, because a reader of 0.7.0 refuses their names.
std::string GetListKey(bool is_pinned, bool is_damaged) {
  return fmt::format("{}{}files", is_damaged ? "damaged_" : "", is_pinned ? "pinned_" : "");
}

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

void AddCopy(const Copy& copy, absl::btree_map<FileId, Copy>& best_copies) {
  Copy& best = best_copies.try_emplace(copy.file.name.id, copy).first->second;
  if (copy.GetRank() > best.GetRank()) best = copy;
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
                         {"next_file_start", inventory.next_file_start},
                         {"ledger_sequence", inventory.ledger_sequence},
                         {"retention_length", inventory.retention_length}};
  if (inventory.step_minute) json["step_minute"] = *inventory.step_minute;
  if (inventory.incarnation) json["incarnation"] = *inventory.incarnation;
  for (const StoredFile& file : inventory.files) {
    json[GetListKey(file.name.id.IsPinned(), file.is_damaged)].push_back(ToString(file.name));
  }
  return json;
}

absl::StatusOr<Inventory> ParseInventory(const nlohmann::json& json) try {
  Inventory inventory = {{},
                         json.at("synchronized_sources"),
                         json.at("open_minute"),
                         json.at("first_retained_minute"),
                         json.at("next_file_start")};
  if (json.contains("incarnation")) inventory.incarnation = json["incarnation"].get<Incarnation>();
  inventory.ledger_sequence = json.value("ledger_sequence", uint64_t{0});
  inventory.retention_length = json.value("retention_length", Minute{0});
  if (json.contains("step_minute")) inventory.step_minute = json["step_minute"].get<Minute>();
  for (const bool is_pinned : {false, true}) {
    for (const bool is_damaged : {false, true}) {
      const auto list = json.find(GetListKey(is_pinned, is_damaged));
      if (list == json.end()) continue;
      for (const nlohmann::json& text : *list) {
        ASSIGN_OR_RETURN(const FileName name, ReadFileName(text));
        inventory.files.push_back({name, is_damaged});
      }
    }
  }
  return inventory;
} catch (const nlohmann::json::exception& error) {
  return MakeInvalidArgument("malformed inventory: {}", error.what());
}

HolderIndex IndexHolders(const Inventories& inventories) {
  HolderIndex holders;
  for (const auto& [holder, inventory] : inventories) {
    for (const StoredFile& file : inventory.files) {
      if (!file.is_damaged) holders[file.name].push_back(holder);
    }
  }
  return holders;
}

std::vector<FileName> ListLatestFiles(const Inventories& inventories, Period open_period) {
  absl::btree_map<FileId, Copy> best_copies;
  for (const auto& [holder, inventory] : inventories) {
    for (const StoredFile& file : inventory.files) {
      const Minute end = file.name.id.GetPeriod().end;
      if (file.is_damaged && !open_period.Contains({end - 1, end})) continue;
      AddCopy({file, holder}, best_copies);
    }
  }
  std::vector<FileName> names;
  for (const auto& [id, copy] : best_copies) {
    if (id.is_minute && best_copies.contains(id.GetHourFile())) continue;
    if (!id.IsPinned()) names.push_back(copy.file.name);
  }
  return names;
}

std::vector<ShardId> ListSilentMembers(const store::ClusterState& state,
                                       const Inventories& inventories) {
  std::vector<ShardId> members;
  for (const auto& [shard, intent] : state.intents) {
    if (intent.membership != store::Membership::kRemoved && !inventories.contains(shard)) {
      members.push_back(shard);
    }
  }
  return members;
}

std::vector<ShardId> ListUncoveredSources(const store::ClusterState& state,
                                          const Inventories& inventories) {
  std::vector<ShardId> sources;
  if (ListSilentMembers(state, inventories).empty()) return sources;
  for (const auto& [source, intent] : state.intents) {
    if (!FindCompleteHolder(state, inventories, source)) sources.push_back(source);
  }
  return sources;
}

Minute FindCommonStepMinute(const Inventories& inventories) {
  std::vector<Minute> minutes;
  for (const auto& [shard, inventory] : inventories) {
    if (inventory.step_minute) minutes.push_back(*inventory.step_minute);
  }
  return 2 * minutes.size() > inventories.size() ? std::ranges::max(minutes) : UINT32_MAX;
}

absl::StatusOr<std::set<ShardId>> FindOtherHolders(const store::ClusterState& state,
                                                   const Inventories& inventories, ShardId shard) {
  if (!inventories.contains(shard)) return FindHoldersForSilentShard(state, inventories, shard);
  absl::btree_map<FileId, Copy> other_copies;
  Minute first_retained_minute = 0;
  for (const auto& [holder, inventory] : inventories) {
    if (holder == shard || GetMembership(state, holder) == store::Membership::kRemoved) continue;
    for (const StoredFile& file : inventory.files) AddCopy({file, holder}, other_copies);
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
    if (!holder && name.id.is_minute && !name.id.IsPinned())
      holder = find_holder(name.id.GetHourFile(), 0);
    if (!holder) {
      return MakeError(absl::StatusCode::kUnavailable, "no other member that answers has {}",
                       ToString(name));
    }
    holders.insert(*holder);
  }
  return holders;
}

}  // namespace shardnat::usage
