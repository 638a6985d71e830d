#include "server/connection_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::server {
namespace {

using Header = ConnectionMemory::Header;

bool IsMemoryFile(const os::FileDescriptor& file) { return fcntl(file.Get(), F_GET_SEALS) >= 0; }

bool HasCurrentFormat(const os::FileDescriptor& file) {
  uint32_t format_version = 0;
  // A read from a socket or a device would take a packet.
  return IsMemoryFile(file) && pread(file.Get(), &format_version, sizeof(format_version), 0) > 0 &&
         format_version == Header::kFormatVersion;
}

absl::StatusOr<ConnectionMemory> MapFile(os::FileDescriptor file) {
  constexpr uint32_t kCapacity = ConnectionMemory::kFlowCapacity;
  constexpr size_t kSize = sizeof(Header) + host::FlowTable::GetByteCount(kCapacity, kCapacity);
  // An ordinary host needs no more, so it is unaffected if others fill the file system later.
  constexpr uint32_t kReservedFlowCount = 131'072;
  const auto check_result = [](int result) {
    return os::CheckSystemCall(result, "cannot allocate memory for the flow table");
  };
  // A write to a hole in a full file system would raise SIGBUS.
  const auto allocate = [descriptor = file.Get(), end = size_t{0}](size_t table_size) mutable {
    const size_t new_end = sizeof(Header) + table_size;
    if (new_end <= end) return true;
    if (TEMP_FAILURE_RETRY(fallocate(descriptor, 0, end, new_end - end)) != 0) return false;
    end = new_end;
    return true;
  };
  host::FlowMemory flows{.capacity = kCapacity, .reserve = allocate};
  RETURN_IF_ERROR(check_result(file.Get()));
  RETURN_IF_ERROR(check_result(
      flows.reserve(host::FlowTable::GetByteCount(kCapacity, kReservedFlowCount)) ? 0 : -1));
  void* memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  RETURN_IF_ERROR(check_result(memory == MAP_FAILED ? -1 : 0));
  const std::shared_ptr<Header> header(static_cast<Header*>(memory),
                                       [](void* mapping) { munmap(mapping, kSize); });
  header->format_version = Header::kFormatVersion;
  flows.bytes = {header, reinterpret_cast<uint8_t*>(header.get() + 1)};
  return ConnectionMemory{std::move(file), header, flows};
}

}  // namespace

void ConnectionMemory::EraseOutdatedConnections(
    const std::map<VmId, uint64_t>& kernel_read_counts) const {
  absl::flat_hash_set<VmId> current_vms;
  for (const auto& [vm, packet_count] : header->reads_by_descriptor) {
    const auto kernel_count = kernel_read_counts.find(vm);
    // See io::TunDevice::SetReadCounter() for the difference of 1.
    if (kernel_count != kernel_read_counts.end() && packet_count - kernel_count->second <= 1) {
      current_vms.insert(vm);
    }
  }
  flows.GetTable().Rebuild([&](const host::FlowEntry& entry) {
    return current_vms.contains(host::GetVmId(entry.id.attachment));
  });
  header->reads_by_descriptor.fill({});
}

void ConnectionMemory::TrackReads(VmId vm, io::TunDevice& device) const {
  const size_t index = device.GetDescriptor();
  // The next process erases the connections of a VM without a record.
  if (index >= header->reads_by_descriptor.size()) return;
  DeviceReads& reads = header->reads_by_descriptor[index];
  reads = {vm, device.GetReadCounter()};
  device.SetReadCounter(reads.packet_count);
}

absl::StatusOr<ConnectionMemory> OpenConnectionMemory(const std::filesystem::path& path) {
  if (auto file = os::OpenFile(path, O_RDWR); file.ok() && HasCurrentFormat(*file)) {
    return MapFile(*std::move(file));
  }
  unlink(path.c_str());
  ASSIGN_OR_RETURN(os::FileDescriptor file,
                   os::OpenFile(path, O_RDWR | O_CREAT | O_EXCL, os::kPrivateFileMode));
  if (!IsMemoryFile(file)) return MakeFailedPrecondition("{} is not in a tmpfs", path.native());
  return MapFile(std::move(file));
}

absl::StatusOr<ConnectionMemory> MapConnectionMemory(std::span<os::FileDescriptor> descriptors) {
  const auto inherited_file = std::ranges::find_if(descriptors, HasCurrentFormat);
  return MapFile(inherited_file != descriptors.end()
                     ? std::move(*inherited_file)
                     : os::FileDescriptor(memfd_create("shardnat-flows", MFD_CLOEXEC)));
}

}  // namespace shardnat::server
