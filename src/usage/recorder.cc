#include "usage/recorder.h"

namespace shardnat::usage {

void Recorder::AddCounts(WallTime now, std::span<const std::pair<VmKey, Counts>> counts) {
  if (now > GetStartTime(GetOpenMinute() + 1) + kMaxDelay) AdvanceMinute(now);
  if (!counts.empty()) {
    for (const auto& [key, added] : counts) table_[key] += added;
    uncopied_files_.erase(name_);
    ++name_.version;
    FileWriter writer;
    writer.AddTable(name_.id.GetPeriod(), table_);
    files_.Add(name_, uncopied_files_[name_] = std::move(writer).Finish());
    if (uncopied_files_.size() > kMaxUncopiedFileCount)
      uncopied_files_.erase(uncopied_files_.begin());
  }
  AdvanceMinute(now);
}

void Recorder::AdvanceMinute(WallTime now) {
  if (ToMinute(now) <= GetOpenMinute()) return;  // The clock may have been set back.
  name_.id.start = ToMinute(now);
  name_.version = 0;
  table_.clear();
}

}  // namespace shardnat::usage
