#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "os/file_descriptor.h"

namespace shardnat::bpf {

// The descriptor keeps the map after its pin is deleted.
absl::StatusOr<os::FileDescriptor> OpenPinnedMap(const std::filesystem::path& path);

// Sets every byte of the SHARDNAT_BPF_ARRAY `map` to 0, whatever its layout.
absl::Status ClearArray(const os::FileDescriptor& map);

}  // namespace shardnat::bpf
