#include "server/connection_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::server {
namespace {

using Tables = ConnectionMemory::Tables;

bool HasCurrentFormat(const os::FileDescriptor& file) {
  uint32_t format_version = 0;
  // F_GET_SEALS fails for a socket or a device, from which a read would take a packet.
  return fcntl(file.Get(), F_GET_SEALS) >= 0 &&
         pread(file.Get(), &format_version, sizeof(format_version), 0) > 0 &&
         format_version == Tables::kFormatVersion;
}

}  // namespace

absl::StatusOr<ConnectionMemory> MapConnectionMemory(std::span<os::FileDescriptor> descriptors) {
  const auto check_result = [](int result) {
    return os::CheckSystemCall(result, "cannot map {} bytes for the flow tables", sizeof(Tables));
  };
  const auto inherited_file = std::ranges::find_if(descriptors, HasCurrentFormat);
  os::FileDescriptor file = inherited_file != descriptors.end()
                                ? std::move(*inherited_file)
                                : os::FileDescriptor(memfd_create("shardnat-flows", MFD_CLOEXEC));
  RETURN_IF_ERROR(check_result(file.Get()));
  RETURN_IF_ERROR(check_result(ftruncate(file.Get(), sizeof(Tables))));
  void* memory = mmap(nullptr, sizeof(Tables), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                      file.Get(), 0);
  RETURN_IF_ERROR(check_result(memory == MAP_FAILED ? -1 : 0));
  const std::shared_ptr<Tables> tables(static_cast<Tables*>(memory),
                                       [](void* mapping) { munmap(mapping, sizeof(Tables)); });
  tables->format_version = Tables::kFormatVersion;
  return ConnectionMemory{std::move(file), tables};
}

}  // namespace shardnat::server
