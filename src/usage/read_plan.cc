#include "usage/read_plan.h"

#include <fmt/format.h>

#include <algorithm>

namespace shardnat::usage {
namespace {

class ReadPlanner {
 public:
  ReadPlanner(const Inventories& inventories, const Query& query)
      : inventories_(inventories), holders_(IndexHolders(inventories)), query_(query) {}

  void AddFile(const FileName& name) {
    if (!name.id.GetPeriod().Overlaps(query_.period)) return;
    if (const auto holder = SelectHolder(name, false)) plan_.files[*holder].push_back(name);
  }

  void AddMove(const Move& move) {
    const Period& period = query_.period;
    const bool has_target = period.Contains({move.target, move.target + 1});
    const Minute target_interval = has_target ? GetIntervalStart(query_, move.target) : 0;
    if (has_target && IsWithinOneInterval(query_, move.period) &&
        GetIntervalStart(query_, move.period.start) == target_interval) {
      return;
    }
    if (has_target) AddDifference(move, move.period, target_interval, false);
    const Minute end = std::min(move.period.end, period.end);
    for (Minute start = std::max(move.period.start, period.start); start < end;) {
      const Minute interval = GetIntervalStart(query_, start);
      const Minute part_end = interval + std::min(query_.interval_length, end - interval);
      AddDifference(move, {start, part_end}, interval, true);
      start = part_end;
    }
  }

  ReadPlan Finish() && {
    for (auto& [holder, names] : plan_.files) {
      std::ranges::sort(names, {}, [](const FileName& name) { return name.id.start; });
    }
    return std::move(plan_);
  }

 private:
  void AddDifference(const Move& move, Period period, Minute interval, bool is_negative) {
    const auto file_holder = SelectHolder(move.file, true);
    const auto base_holder =
        move.base_version > 0 ? SelectHolder(move.GetBase(), true) : file_holder;
    if (!file_holder || !base_holder) return;
    plan_.corrections[*file_holder].push_back({move.file, period, interval, is_negative});
    if (move.base_version == 0) return;
    plan_.corrections[*base_holder].push_back({move.GetBase(), period, interval, !is_negative});
  }

  // Prefers the source, which spreads the reads evenly. Records a gap if there is no holder.
  std::optional<ShardId> SelectHolder(const FileName& name, bool is_correction) {
    std::optional<ShardId> selected;
    for (const FileName& copy : {name, ToPinnedName(name)}) {
      const auto holders = holders_.find(copy);
      if (holders == holders_.end()) continue;
      for (const ShardId holder : holders->second) {
        if (is_correction && !inventories_.at(holder).SupportsLedger()) continue;
        if (!selected || holder == name.id.shard) selected = holder;
      }
    }
    if (!selected && missing_names_.insert(name).second) {
      plan_.gaps.push_back(
          fmt::format("no shard that answers can read an intact copy of {}", ToString(name)));
    }
    return selected;
  }

  const Inventories& inventories_;
  const HolderIndex holders_;
  const Query& query_;
  std::set<FileName> missing_names_;
  ReadPlan plan_;
};

}  // namespace

Period GetListingPeriod(const Ledger& ledger, Period period) {
  Period result = period;
  for (const Move& move : ledger.moves) {
    if (!period.Contains({move.target, move.target + 1})) continue;
    result = {std::min(result.start, move.period.start), std::max(result.end, move.period.end)};
  }
  return result;
}

ReadPlan PlanRead(Ledger ledger, const Inventories& inventories, const Query& query,
                  Minute present) {
  const Period open_period = GetOpenPeriod(ledger, present);
  AccountForFiles(ListLatestFiles(inventories, open_period), UINT32_MAX, present,
                  /*default_target=*/std::max(present, ledger.sealed.end), ledger);
  ReadPlanner planner(inventories, query);
  for (const auto& [id, version] : ledger.versions) planner.AddFile({id, version});
  for (const Move& move : ledger.moves) planner.AddMove(move);
  ReadPlan plan = std::move(planner).Finish();
  const auto is_deferred = [&](const Move& move) {
    return move.target >= std::max({open_period.start, open_period.end, query.period.end}) &&
           move.period.Overlaps(query.period);
  };
  if (std::ranges::any_of(ledger.moves, is_deferred)) {
    plan.gaps.push_back(fmt::format(
        "a wrong clock has sealed the next {} minutes, and new counts appear after them",
        ledger.sealed.end - present));
  }
  return plan;
}

}  // namespace shardnat::usage
