#pragma once

#include <map>
#include <span>

#include "base/time.h"
#include "usage/file_store.h"

namespace shardnat::usage {

using WallTime = std::chrono::system_clock::time_point;

// Turns one process's counts into the versions of its minute files. It does no I/O.
//
// Invariant: a minute before GetOpenMinute() gets no further counts.
class Recorder {
 public:
  // Counts that are added later than this after their minute, as after a pause, go to the minute
  // in which they are added. A reader may have taken the earlier one as complete.
  static constexpr Duration kMaxDelay = 5s;

  // Older files are left to the other shards' pulls.
  static constexpr size_t kMaxUncopiedFileCount = 60;

  // `files` must outlive it.
  Recorder(ShardId shard, Incarnation incarnation, WallTime now, FileStore& files)
      : name_{{shard, incarnation, ToMinute(now)}}, files_(files) {}

  // Takes what has been counted since the last call.
  void AddCounts(WallTime now, std::span<const std::pair<VmKey, Counts>> counts);
  Minute GetOpenMinute() const { return name_.id.start; }

  // The latest version of each file that no other shard has saved.
  const std::map<FileName, FileContent>& GetUncopiedFiles() const { return uncopied_files_; }
  void ConfirmCopy(const FileName& name) { uncopied_files_.erase(name); }

 private:
  void AdvanceMinute(WallTime now);

  FileName name_;  // Of the latest version of `table_`.
  Table table_;
  FileStore& files_;
  std::map<FileName, FileContent> uncopied_files_;
};

}  // namespace shardnat::usage
