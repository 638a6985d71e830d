#include "bpf/pinned_array.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::bpf {

absl::StatusOr<os::FileDescriptor> OpenPinnedMap(const std::filesystem::path& path) {
  const int descriptor = bpf_obj_get(path.c_str());
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor, "cannot open the BPF map {}", path.native()));
  return os::FileDescriptor(descriptor);
}

absl::Status VisitArray(const os::FileDescriptor& map,
                        absl::FunctionRef<void(uint32_t index, MutableBytes entry)> visit) {
  bpf_map_info info{};
  uint32_t info_size = sizeof(info);
  RETURN_IF_ERROR(os::CheckSystemCall(bpf_obj_get_info_by_fd(map.Get(), &info, &info_size),
                                      "cannot read the size of a BPF array"));
  const size_t size = size_t{info.value_size} * info.max_entries;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, map.Get(), 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot map the {} bytes of a BPF array", size));
  const MutableBytes bytes(static_cast<uint8_t*>(memory), size);
  for (uint32_t index = 0; index < info.max_entries; ++index) {
    visit(index, bytes.subspan(size_t{index} * info.value_size, info.value_size));
  }
  munmap(memory, size);
  return absl::OkStatus();
}

absl::Status ClearArray(const os::FileDescriptor& map) {
  return VisitArray(map, [](uint32_t, MutableBytes entry) { std::ranges::fill(entry, 0); });
}

}  // namespace shardnat::bpf
