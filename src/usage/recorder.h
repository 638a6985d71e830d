#pragma once

#include <set>
#include <span>

#include "base/time.h"
#include "usage/file_store.h"

namespace shardnat::usage {

using WallTime = std::chrono::system_clock::time_point;

// Turns one process's counts into the versions of its minute files. It does no I/O.
//
// Invariant: GetIncarnation() adds no further counts to a minute before GetOpenMinute().
class Recorder {
 public:
  // Counts that are added later than this after their minute, as after a pause, go to the minute
  // in which they are added.
  static constexpr Duration kMaxDelay = 5s;

  // While the disk fails, files beyond this are left to their copies. If those fail too, the open
  // minute takes all counts.
  static constexpr size_t kMaxUnsavedSize = 64 << 20;

  // `files` must outlive it.
  Recorder(ShardId shard, Incarnation incarnation, WallTime now, FileStore& files)
      : name_{{shard, incarnation, ToMinute(now)}}, files_(files) {}

  // Takes what has been counted since the last call.
  void AddCounts(WallTime now, std::span<const std::pair<VmKey, Counts>> counts);
  Minute GetOpenMinute() const { return name_.id.start; }
  // Changes when the clock is set back by over a minute, so that no file is written twice.
  Incarnation GetIncarnation() const { return name_.id.incarnation; }

  // The latest version of each file that no other shard has saved.
  const std::set<FileName>& GetUncopiedFiles() const { return uncopied_files_; }
  void ConfirmCopy(const FileName& name) { uncopied_files_.erase(name); }
  // GetOpenMinute(), or the minute of an earlier file that is uncopied.
  Minute GetFirstUncopiedMinute() const;

 private:
  void AdvanceMinute(WallTime now);

  FileName name_;  // Of the latest version of `table_`.
  Table table_;
  FileStore& files_;
  std::set<FileName> uncopied_files_;
};

}  // namespace shardnat::usage
