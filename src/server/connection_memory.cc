#include "server/connection_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "base/status.h"
#include "os/file_descriptor.h"
#include "os/system_error.h"

namespace shardnat::server {

absl::StatusOr<std::shared_ptr<ConnectionMemory>> MapConnectionMemory(const std::string& node_name,
                                                                      Time now) {
  const char* variable = std::getenv("RUNTIME_DIRECTORY");
  if (variable == nullptr) return std::make_shared<ConnectionMemory>();
  const std::string_view directories = variable;  // Separated by colons.
  const std::string_view directory = directories.substr(0, directories.find(':'));

  constexpr size_t kSize = sizeof(ConnectionMemory);
  const std::string path = fmt::format("{}/{}-connections-v{}", directory, node_name,
                                       host::ConnectionTable::kFormatVersion);
  const os::FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  RETURN_IF_ERROR(os::CheckSystemCall(file.Get(), "cannot open {}", path));
  RETURN_IF_ERROR(os::CheckSystemCall(fallocate(file.Get(), 0, 0, kSize),
                                      "cannot allocate {} bytes for {}", kSize, path));
  void* memory =
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.Get(), 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0, "cannot map {}", path));
  auto* entries = static_cast<ConnectionMemory*>(memory);
  const auto newest =
      std::ranges::max_element(*entries, {}, &host::ConnectionTable::Entry::last_use_ns);
  if (now - Time(Duration(newest->last_use_ns)) > kMaxConnectionMemoryAge) entries->fill({});
  return std::shared_ptr<ConnectionMemory>(entries, [](void* mapping) { munmap(mapping, kSize); });
}

}  // namespace shardnat::server
