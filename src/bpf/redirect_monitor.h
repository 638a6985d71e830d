#pragma once

#include <memory>
#include <vector>

#include "bpf/interface_state.h"
#include "bpf/object.h"
#include "os/file_descriptor.h"

namespace shardnat::bpf {

// Observes what the drivers do with the frames that a node's program redirects. A driver can refuse
// them after the program has returned, and on some CPUs only. Such a CPU leaves its frames to the
// workers for a time that doubles with each repeated failure.
class RedirectMonitor {
 public:
  // `program` includes bpf/interfaces.h, and must run in the drivers' XDP mode only.
  static absl::StatusOr<RedirectMonitor> Start(const Object& program);

  // Fails while a CPU's redirects are suspended.
  absl::Status CheckRedirects() const;
  // The frames that drivers have dropped, for any reason.
  uint64_t ReadDropCount() const;

 private:
  RedirectMonitor() = default;

  std::vector<InterfaceState> ReadStates() const;

  std::unique_ptr<Object> object_;
  std::vector<os::FileDescriptor> tracepoints_;
};

}  // namespace shardnat::bpf
