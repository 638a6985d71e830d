#pragma once

#include <array>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "host/admitted_flow_table.h"
#include "host/connection_table.h"
#include "os/file_descriptor.h"

namespace shardnat::server {

// The entries of a host agent's tables, in a memory file that its next process inherits. A table
// that has missed another agent's packets would report live connections as closed. So the file has
// no path: it is only in the io::DescriptorStore, which agents of every release end at their start.
struct ConnectionMemory {
  struct Tables {
    // Increment it with every change of an entry, a key or the hash.
    static constexpr uint32_t kFormatVersion = 3;

    uint32_t format_version = 0;
    std::array<host::ConnectionTable::Entry, 262'144> connections;
    std::array<host::AdmittedFlowTable::Entry, 262'144> admitted_flows;
  };

  os::FileDescriptor file;
  std::shared_ptr<Tables> tables;
};

// Takes the file from `descriptors` if that has one in this format, and otherwise creates it.
absl::StatusOr<ConnectionMemory> MapConnectionMemory(std::span<os::FileDescriptor> descriptors);

}  // namespace shardnat::server
