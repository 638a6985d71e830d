#pragma once

#include <atomic>
#include <filesystem>

#include "absl/status/statusor.h"
#include "os/state_file.h"
#include "placement/placement_map.h"

namespace shardnat::server {

// A host's placement map, in a file for its next agent. Without a map, that agent would send its
// VMs' queued packets through lookups, and later packets would overtake them.
class SavedMap {
 public:
  // Nothing is saved if `path` is empty.
  explicit SavedMap(std::filesystem::path path) : file_(std::move(path), os::kPrivateFileMode) {}

  // Returns null if the file does not exist.
  absl::StatusOr<placement::MapPointer> Load() const;
  // The next SaveIfChanged() saves it. Any thread may call it.
  void SetMap(placement::MapPointer map) { unsaved_map_ = std::move(map); }
  // After a failure the file keeps an older map, which costs only lookups.
  absl::Status SaveIfChanged();

 private:
  os::StateFile file_;
  std::atomic<placement::MapPointer> unsaved_map_;
};

}  // namespace shardnat::server
