#include "usage/recorder.h"

#include "base/mix_bits.h"

namespace shardnat::usage {

void Recorder::AddCounts(WallTime now, std::span<const std::pair<VmKey, Counts>> counts) {
  if (ToMinute(now) + 1 < GetOpenMinute()) {
    name_ = {{name_.id.shard, MixBits(GetIncarnation() + 1), ToMinute(now)}};
    table_.clear();
  }
  if (now > GetStartTime(GetOpenMinute() + 1) + kMaxDelay) AdvanceMinute(now);
  if (!counts.empty()) {
    for (const auto& [key, added] : counts) table_[key] += added;
    uncopied_files_.erase(name_);
    ++name_.version;
    FileWriter writer;
    writer.AddTable(name_.id.GetPeriod(), table_);
    files_.Add(name_, std::move(writer).Finish());
    uncopied_files_.insert(name_);
  }
  AdvanceMinute(now);
}

Minute Recorder::GetFirstUncopiedMinute() const {
  Minute minute = GetOpenMinute();
  for (const FileName& name : uncopied_files_) minute = std::min(minute, name.id.start);
  return minute;
}

void Recorder::AdvanceMinute(WallTime now) {
  if (ToMinute(now) <= GetOpenMinute()) return;  // The clock may have been set back.
  if (files_.GetUnsavedSize() > kMaxUnsavedSize) {
    files_.DiscardUnsavedFiles([&](const FileId& id) {
      const auto uncopied = uncopied_files_.lower_bound({id, 0});
      return id != name_.id && (uncopied == uncopied_files_.end() || uncopied->id != id);
    });
    if (!table_.empty() && files_.GetUnsavedSize() > kMaxUnsavedSize) return;
  }
  name_.id.start = ToMinute(now);
  name_.version = 0;
  table_.clear();
}

}  // namespace shardnat::usage
