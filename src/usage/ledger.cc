#include "usage/ledger.h"

#include <algorithm>

namespace shardnat::usage {
namespace {

// The clocks of two machines may be on different sides of a minute's end.
constexpr Minute kMaxClockLead = 1;

template <typename Map>
uint32_t FindOrZero(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? 0 : entry->second;
}

void AddMove(const Move& move, std::vector<Move>& moves) {
  if (!moves.empty() && move.base_version == 0) {
    Move& last = moves.back();
    if (last.file == move.file && last.base_version == 0 && last.period.end == move.period.start) {
      last.period.end = move.period.end;
      return;
    }
  }
  moves.push_back(move);
}

void ForgetMinutesBefore(Minute start, Ledger& ledger) {
  ledger.sealed.start = std::max(ledger.sealed.start, start);
  absl::erase_if(ledger.versions,
                 [&](const auto& entry) { return entry.first.GetPeriod().end <= start; });
  std::erase_if(ledger.moves,
                [&](const Move& move) { return move.period.end <= start && move.target < start; });
  std::erase_if(ledger.final_ends, [&](const auto& entry) { return entry.second <= start; });
}

}  // namespace

Period GetOpenPeriod(const Ledger& ledger, Minute present) {
  return {ledger.sealed.end, present + kMaxClockLead + 1};
}

void AccountForFiles(std::span<const FileName> files, Minute end, Minute present,
                     Minute default_target, Ledger& ledger) {
  const Period open_period = GetOpenPeriod(ledger, present);
  const Minute target =
      ledger.sealed.start < ledger.sealed.end ? ledger.sealed.end : default_target;
  for (const FileName& file : files) {
    const FileId& id = file.id;
    const Period period = id.GetPeriod();
    if (period.end <= ledger.sealed.start || ledger.versions.contains(id.GetHourFile()) ||
        file.version <= FindOrZero(ledger.versions, id)) {
      continue;
    }
    const Minute final_end = FindOrZero(ledger.final_ends, id.GetWriter());
    bool is_accounted = period.start < end;
    for (Minute minute = period.start; minute < period.end; ++minute) {
      const FileId minute_id = {id.shard, id.incarnation, minute};
      const uint32_t base_version = FindOrZero(ledger.versions, minute_id);
      // Only a file that is absent from the ledger can contradict a writer's confirmation.
      const bool is_final = minute < final_end && (base_version > 0 || !id.is_minute);
      if (!is_final && (minute < open_period.start || minute >= open_period.end)) {
        AddMove({file, {minute, minute + 1}, base_version, target}, ledger.moves);
        is_accounted = true;
      }
      is_accounted |= ledger.versions.erase(minute_id) > 0;
    }
    if (is_accounted) ledger.versions[id] = file.version;
  }
}

Ledger SealMinutes(Ledger ledger, const SealRequest& request) {
  const Minute end = request.period.end;
  ForgetMinutesBefore(request.period.start, ledger);
  AccountForFiles(request.files, end, request.present, /*default_target=*/end - 1, ledger);
  ++ledger.sequence;
  ledger.sealed.end = end;
  std::erase_if(ledger.final_ends, [&](const auto& entry) {
    const auto file =
        ledger.versions.lower_bound({entry.first.shard, entry.first.incarnation, 0, false});
    return file == ledger.versions.end() || file->first.GetWriter() != entry.first;
  });
  for (const WriterId writer : request.final_writers) ledger.final_ends[writer] = end;
  while (ledger.sealed.start + 1 < end && EncodeLedger(ledger).size() > kMaxLedgerSize) {
    const Minute step = std::max<Minute>(1, (end - ledger.sealed.start) / 16);
    ForgetMinutesBefore(ledger.sealed.start + step, ledger);
  }
  return ledger;
}

std::vector<FileName> ListFilesToPin(const Ledger& ledger) {
  std::vector<FileName> names;
  for (const auto& [id, version] : ledger.versions) {
    if (id.is_minute && id.start >= FindOrZero(ledger.final_ends, id.GetWriter())) {
      names.push_back({id, version});
    }
  }
  for (const Move& move : ledger.moves) {
    names.push_back(move.file);
    if (move.base_version > 0) names.push_back(move.GetBase());
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

Minute FindNextCounts(const Ledger& ledger, Minute minute) {
  Minute next = ledger.sealed.end;
  for (const auto& [id, version] : ledger.versions) {
    if (id.GetPeriod().end > minute) next = std::min(next, std::max(minute, id.start));
  }
  for (const Move& move : ledger.moves) {
    if (move.target >= minute) next = std::min(next, move.target);
  }
  return next;
}

}  // namespace shardnat::usage
