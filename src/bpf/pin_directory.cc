#include "bpf/pin_directory.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/status.h"
#include "os/file.h"

namespace shardnat::bpf {

absl::Status CreateNodeDirectory(const std::filesystem::path& node_directory) {
  const std::filesystem::path parent = node_directory.parent_path();
  struct statfs file_system {};
  if (statfs(parent.c_str(), &file_system) != 0 || file_system.f_type != BPF_FS_MAGIC) {
    return MakeFailedPrecondition("bpf_directory {} is not in a BPF file system", parent.native());
  }
  return os::CreateDirectories(node_directory);
}

absl::StatusOr<std::filesystem::path> OpenPinDirectory(const std::filesystem::path& node_directory,
                                                       const std::string& layout) {
  RETURN_IF_ERROR(CreateNodeDirectory(node_directory));
  std::filesystem::path directory = node_directory / layout;
  RETURN_IF_ERROR(os::CreateDirectories(directory));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(node_directory, error)) {
    if (entry.path() != directory && entry.is_directory(error)) remove_all(entry.path(), error);
  }
  return directory;
}

}  // namespace shardnat::bpf
