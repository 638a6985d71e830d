#include "bpf/object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>
#include <sys/mman.h>

#include <cstdio>

#include "base/check.h"
#include "os/file_descriptor.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

using os::CheckSystemCall;

// The kernel explains a refusal only in libbpf's warnings, such as that an MTU is too large.
thread_local std::string warnings;

int CollectWarning(libbpf_print_level level, const char* format, va_list arguments) {
  char* text = nullptr;
  if (level == LIBBPF_WARN && vasprintf(&text, format, arguments) >= 0) {
    warnings += text;
    free(text);
  }
  return 0;
}

// Runs `call`, which returns a negative value and sets errno if it fails.
template <typename Call>
absl::Status CheckLibraryCall(Call call, std::string_view description) {
  constexpr size_t kMaxWarningSize = 2000;
  libbpf_set_print(CollectWarning);
  warnings.clear();
  absl::Status status = CheckSystemCall(call(), "{}", description);
  if (status.ok() || warnings.empty()) return status;
  warnings.erase(0, warnings.size() - std::min(warnings.size(), kMaxWarningSize));
  warnings.pop_back();
  return MakeError(status.code(), "{}\n{}", std::string(status.message()), warnings);
}

absl::StatusOr<int> FindInterfaceIndex(const std::string& interface_name) {
  const int index = static_cast<int>(if_nametoindex(interface_name.c_str()));
  RETURN_IF_ERROR(CheckSystemCall(index - 1, "cannot find the interface {}", interface_name));
  return index;
}

absl::StatusOr<bpf_prog_info> GetProgramInfo(int descriptor) {
  bpf_prog_info info{};
  uint32_t info_size = sizeof(info);
  RETURN_IF_ERROR(CheckSystemCall(bpf_obj_get_info_by_fd(descriptor, &info, &info_size),
                                  "cannot identify the XDP program"));
  return info;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Object>> Object::Open(Bytes object_file) {
  bpf_object* object = nullptr;
  RETURN_IF_ERROR(CheckLibraryCall(
      [&] {
        object = bpf_object__open_mem(object_file.data(), object_file.size(), nullptr);
        return object == nullptr ? -1 : 0;
      },
      "cannot read the XDP program"));
  return std::unique_ptr<Object>(new Object(object));
}

Object::~Object() {
  for (const MutableBytes mapping : mappings_) munmap(mapping.data(), mapping.size());
  bpf_object__close(object_);
}

bpf_map* Object::GetMap(const char* map_name) const {
  bpf_map* map = bpf_object__find_map_by_name(object_, map_name);
  SHARDNAT_CHECK(map != nullptr);
  return map;
}

void Object::SetEntryCount(const char* map_name, uint32_t entry_count) {
  SHARDNAT_CHECK(bpf_map__set_max_entries(GetMap(map_name), entry_count) == 0);
}

void Object::SetInnerMapTemplate(const char* map_name, int descriptor) {
  SHARDNAT_CHECK(bpf_map__set_inner_map_fd(GetMap(map_name), descriptor) == 0);
}

void Object::ReuseMap(const char* map_name, int descriptor) {
  SHARDNAT_CHECK(bpf_map__reuse_fd(GetMap(map_name), descriptor) == 0);
}

void Object::PinMap(const char* map_name, const std::filesystem::path& directory) {
  SHARDNAT_CHECK(bpf_map__set_pin_path(GetMap(map_name), (directory / map_name).c_str()) == 0);
}

void Object::DisablePrograms() {
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, object_) bpf_program__set_autoload(program, false);
}

absl::Status Object::Load() {
  return CheckLibraryCall(
      [&] { return bpf_object__load(object_); },
      "cannot load the XDP program, which needs Linux 6.1, CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON");
}

int Object::GetMapDescriptor(const char* map_name) const { return bpf_map__fd(GetMap(map_name)); }

int Object::GetProgramDescriptor(const char* program_name) const {
  return bpf_program__fd(program_name == nullptr
                             ? bpf_object__next_program(object_, nullptr)
                             : bpf_object__find_program_by_name(object_, program_name));
}

absl::StatusOr<uint32_t> Object::GetProgramId(const char* program_name) const {
  ASSIGN_OR_RETURN(const bpf_prog_info info, GetProgramInfo(GetProgramDescriptor(program_name)));
  return info.id;
}

absl::StatusOr<MutableBytes> Object::MapBytes(const char* map_name) {
  const bpf_map* map = GetMap(map_name);
  const size_t size = size_t{bpf_map__value_size(map)} * bpf_map__max_entries(map);
  void* memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, bpf_map__fd(map), 0);
  RETURN_IF_ERROR(CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                  "cannot map the {} bytes of the BPF array {}", size, map_name));
  return mappings_.emplace_back(static_cast<uint8_t*>(memory), size);
}

absl::Status Object::AttachTo(const std::string& interface_name) const {
  ASSIGN_OR_RETURN(const int index, FindInterfaceIndex(interface_name));
  // Without a flag the kernel selects the mode. In generic mode it turns off the device's GRO.
  return CheckLibraryCall(
      [&] { return bpf_xdp_attach(index, GetProgramDescriptor(), /*flags=*/0, nullptr); },
      fmt::format("cannot attach the XDP program to {}, whose driver may limit the MTU to about "
                  "3,000",
                  interface_name));
}

uint32_t GetPossibleCpuCount() {
  const int count = libbpf_num_possible_cpus();
  SHARDNAT_CHECK(count > 0);
  return count;
}

}  // namespace shardnat::bpf
