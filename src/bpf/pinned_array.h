#pragma once

#include <filesystem>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "os/file_descriptor.h"

namespace shardnat::bpf {

// The descriptor keeps the map after its pin is deleted.
absl::StatusOr<os::FileDescriptor> OpenPinnedMap(const std::filesystem::path& path);

// Maps the array of at least `size` bytes that is pinned at `path`, for the rest of the process.
// Creates it, with zeros, unless it exists.
absl::StatusOr<MutableBytes> MapPinnedMemory(const std::filesystem::path& path, size_t size);

// Calls `visit` with each entry of the SHARDNAT_BPF_ARRAY `map`, whatever its layout.
absl::Status VisitArray(const os::FileDescriptor& map,
                        absl::FunctionRef<void(uint32_t index, MutableBytes entry)> visit);
// Sets every byte of such a `map` to 0.
absl::Status ClearArray(const os::FileDescriptor& map);

}  // namespace shardnat::bpf
