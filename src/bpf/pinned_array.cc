#include "bpf/pinned_array.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <cstring>

#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::bpf {

absl::StatusOr<os::FileDescriptor> OpenPinnedMap(const std::filesystem::path& path) {
  const int descriptor = bpf_obj_get(path.c_str());
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor, "cannot open the BPF map {}", path.native()));
  return os::FileDescriptor(descriptor);
}

absl::Status ClearArray(const os::FileDescriptor& map) {
  bpf_map_info info{};
  uint32_t info_size = sizeof(info);
  RETURN_IF_ERROR(os::CheckSystemCall(bpf_obj_get_info_by_fd(map.Get(), &info, &info_size),
                                      "cannot read the size of a BPF array"));
  const size_t size = size_t{info.value_size} * info.max_entries;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, map.Get(), 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot map the {} bytes of a BPF array", size));
  std::memset(memory, 0, size);
  munmap(memory, size);
  return absl::OkStatus();
}

}  // namespace shardnat::bpf
