#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "os/file_descriptor.h"

namespace shardnat::os {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// open(2) with O_CLOEXEC.
absl::StatusOr<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags,
                                        mode_t mode = kPublicFileMode);

// Fails as soon as it has read more than `max_byte_count` bytes.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path,
                                     size_t max_byte_count = 16 << 20);

// Reads a key or token without its byte order mark and surrounding whitespace. Refuses a file that
// anyone but its owner can access.
absl::StatusOr<std::string> ReadSecretFile(const std::filesystem::path& path);

// Writes all of `content`. `name` appears in the error message.
absl::Status WriteAll(const FileDescriptor& file, std::string_view content, std::string_view name);

// Creates or replaces `path`. A reader sees the old or the new content, also after a power loss.
// A file that root replaces keeps its owner, except in a world-writable directory.
absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode = kPublicFileMode);

// Creates or replaces `path` as a hard link to `existing_path`, which needs no free block for the
// content. It survives a power loss. Calls for one `path` must not overlap.
absl::Status LinkFileAtomically(const std::filesystem::path& existing_path,
                                const std::filesystem::path& path);

// Creates `path` and its parents unless they exist.
absl::Status CreateDirectories(const std::filesystem::path& path);

// The path under /proc/self/fd that refers to `file` while it is open.
std::filesystem::path GetDescriptorPath(const FileDescriptor& file);

}  // namespace shardnat::os
