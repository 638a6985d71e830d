#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace shardnat::bpf {

// Creates the directory for a node's pins. Fails unless its parent is in a BPF file system.
absl::Status CreateNodeDirectory(const std::filesystem::path& node_directory);

// Returns the directory for a node's pinned maps, which outlive its process: `layout` within
// `node_directory`. It creates both, and deletes the directories of other layouts, so `layout` must
// change with the size or meaning of any map. It has no dot.
absl::StatusOr<std::filesystem::path> OpenPinDirectory(const std::filesystem::path& node_directory,
                                                       const std::string& layout);

}  // namespace shardnat::bpf
