#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "host/flow_memory.h"
#include "io/tun_device.h"
#include "os/file_descriptor.h"

namespace shardnat::server {

// A host agent's flow table, in a sparse memory file that outlives its process.
//
// A table that has missed another agent's packets would report live connections as closed. So the
// file also counts the packets that were read from each VM's device, as the kernel does.
struct ConnectionMemory {
  struct DeviceReads {
    VmId vm{};
    uint64_t packet_count = 0;
  };
  // The flow table follows it.
  struct Header {
    // Increment it with every change of this struct or of the table's memory.
    static constexpr uint32_t kFormatVersion = 13;

    uint32_t format_version = 0;
    std::array<DeviceReads, 32'768> reads_by_descriptor;
  };
  static constexpr uint32_t kFlowCapacity = 1 << 22;

  // Keeps only the connections of the VMs whose recorded read count matches `kernel_read_counts`.
  // Must precede the first TrackReads().
  void EraseOutdatedConnections(const std::map<VmId, uint64_t>& kernel_read_counts) const;
  // Moves the read counter of `device`, which belongs to `vm`, into the file.
  void TrackReads(VmId vm, io::TunDevice& device) const;

  os::FileDescriptor file;
  std::shared_ptr<Header> header;
  host::FlowMemory flows;
};

// Creates the file `path` unless it exists in this format. Fails unless it is in a tmpfs, because
// a disk would stall packets.
absl::StatusOr<ConnectionMemory> OpenConnectionMemory(const std::filesystem::path& path);
// Takes the file from `descriptors` if that has one in this format, and otherwise creates one
// without a path.
absl::StatusOr<ConnectionMemory> MapConnectionMemory(std::span<os::FileDescriptor> descriptors);

}  // namespace shardnat::server
