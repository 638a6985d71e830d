#include "bpf/pinned_array.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

absl::StatusOr<MutableBytes> MapArray(const os::FileDescriptor& map, size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, map.Get(), 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot map the {} bytes of a BPF array", size));
  return MutableBytes(static_cast<uint8_t*>(memory), size);
}

}  // namespace

absl::StatusOr<os::FileDescriptor> OpenPinnedMap(const std::filesystem::path& path) {
  const int descriptor = bpf_obj_get(path.c_str());
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor, "cannot open the BPF map {}", path.native()));
  return os::FileDescriptor(descriptor);
}

absl::StatusOr<MutableBytes> MapPinnedMemory(const std::filesystem::path& path, size_t size) {
  absl::StatusOr<os::FileDescriptor> map = OpenPinnedMap(path);
  if (absl::IsNotFound(map.status())) {
    constexpr uint32_t kEntrySize = 4096;
    const bpf_map_create_opts options{.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE};
    map = os::FileDescriptor(bpf_map_create(BPF_MAP_TYPE_ARRAY, "memory", sizeof(uint32_t),
                                            kEntrySize, (size - 1) / kEntrySize + 1, &options));
    RETURN_IF_ERROR(
        os::CheckSystemCall(map->Get(), "cannot allocate a BPF array of {} bytes", size));
    RETURN_IF_ERROR(
        os::CheckSystemCall(bpf_obj_pin(map->Get(), path.c_str()), "cannot pin {}", path.native()));
  }
  RETURN_IF_ERROR(map.status());
  return MapArray(*map, size);
}

absl::Status VisitArray(const os::FileDescriptor& map,
                        absl::FunctionRef<void(uint32_t index, MutableBytes entry)> visit) {
  bpf_map_info info{};
  uint32_t info_size = sizeof(info);
  RETURN_IF_ERROR(os::CheckSystemCall(bpf_obj_get_info_by_fd(map.Get(), &info, &info_size),
                                      "cannot read the size of a BPF array"));
  const size_t size = size_t{info.value_size} * info.max_entries;
  ASSIGN_OR_RETURN(const MutableBytes bytes, MapArray(map, size));
  for (uint32_t index = 0; index < info.max_entries; ++index) {
    visit(index, bytes.subspan(size_t{index} * info.value_size, info.value_size));
  }
  munmap(bytes.data(), size);
  return absl::OkStatus();
}

absl::Status ClearArray(const os::FileDescriptor& map) {
  return VisitArray(map, [](uint32_t, MutableBytes entry) { std::ranges::fill(entry, 0); });
}

}  // namespace shardnat::bpf
