#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/bytes.h"

struct bpf_map;
struct bpf_object;

namespace shardnat::bpf {

// The programs and maps of one object file. Every name must be one that the object file defines.
class Object {
 public:
  // `object_file` is the result of shardnat_add_bpf_program().
  static absl::StatusOr<std::unique_ptr<Object>> Open(Bytes object_file);
  ~Object();
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;

  // Before Load().
  void SetEntryCount(const char* map_name, uint32_t entry_count);
  // For a map of maps. `descriptor` is that of a map like its elements.
  void SetInnerMapTemplate(const char* map_name, int descriptor);
  // Uses the existing map of `descriptor` instead of creating one.
  void ReuseMap(const char* map_name, int descriptor);
  // Uses the map that is pinned under `map_name` in `directory`, or else pins the new one there.
  // See bpf/pin_directory.h.
  void PinMap(const char* map_name, const std::filesystem::path& directory);

  // Load() then only creates the maps.
  void DisablePrograms();

  // Creates the maps and loads the program, which needs CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON.
  absl::Status Load();

  // After Load().
  int GetMapDescriptor(const char* map_name) const;
  // Without a name, that of the first program.
  int GetProgramDescriptor(const char* program_name = nullptr) const;
  absl::StatusOr<uint32_t> GetProgramId(const char* program_name = nullptr) const;
  // The memory of a SHARDNAT_BPF_ARRAY, until this object is destroyed.
  template <typename Entry>
  absl::StatusOr<std::span<Entry>> MapArray(const char* map_name) {
    static_assert(sizeof(Entry) % sizeof(uint64_t) == 0, "the kernel would pad the entries");
    const absl::StatusOr<MutableBytes> bytes = MapBytes(map_name);
    if (!bytes.ok()) return bytes.status();
    return std::span(reinterpret_cast<Entry*>(bytes->data()), bytes->size() / sizeof(Entry));
  }

  // Attaches the program in place of any other: in the driver if that has XDP, and otherwise in the
  // kernel's generic mode. It stays attached when the process ends, because many drivers reset
  // their link for seconds when XDP starts or stops.
  absl::Status AttachTo(const std::string& interface_name) const;

 private:
  explicit Object(bpf_object* object) : object_(object) {}

  bpf_map* GetMap(const char* map_name) const;
  absl::StatusOr<MutableBytes> MapBytes(const char* map_name);

  bpf_object* object_;
  std::vector<MutableBytes> mappings_;
};

// The number of indexes that GetCpuIndex() can return in a program.
uint32_t GetPossibleCpuCount();

}  // namespace shardnat::bpf
