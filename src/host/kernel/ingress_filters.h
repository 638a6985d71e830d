#pragma once

#include <optional>
#include <vector>

#include "base/id_types.h"
#include "bpf/object.h"
#include "bpf/tc_filter.h"

namespace shardnat::host {

enum class IngressRole : uint8_t { kVmDevice, kUnderlay };

// The TC filters on the ingress of one interface when they were read, and a host's own among them.
// Any filter can end a frame's processing, so the host's must be the first. See
// journal/bug-vm-device-loses-its-filter.md.
class IngressFilters {
 public:
  enum class Outcome : uint8_t {
    kUnchanged,
    kInstalled,
    kBehindOtherFilter,  // Only on the underlay, where another kind of filter has priority 1.
  };

  // A missing interface has none.
  static absl::StatusOr<IngressFilters> Read(uint32_t interface_index, HostId host);

  // That of the host's filter, if there is one.
  std::optional<IngressRole> FindOwnRole() const;
  // Whether another tool's filter would get a VM's frames before the host's.
  bool HasEarlierFilter() const { return !filters_.empty() && !IsOwn(filters_.front()); }
  // Fails if the program of a VM's device could only be installed at another tool's expense, or
  // would be deleted with that tool's qdisc.
  absl::Status CheckVmDeviceIsFree() const;

  // Makes the program of `programs` for `role` the host's only filter and the first, without a
  // moment in which it has none. On a VM's device it deletes filters that nothing can precede.
  absl::StatusOr<Outcome> InstallProgram(IngressRole role, const bpf::Object& programs) const;
  // Likewise, but only in the position of the host's filter, if there is one.
  absl::Status ReplaceProgram(IngressRole role, const bpf::Object& programs) const;
  // Those of the host, except `kept`.
  absl::Status DeleteOwnFilters(const std::optional<bpf::TcFilter>& kept = std::nullopt) const;

 private:
  IngressFilters(uint32_t interface_index, uint32_t handle,
                 std::vector<bpf::InstalledFilter> filters)
      : interface_index_(interface_index), handle_(handle), filters_(std::move(filters)) {}

  bool IsOwn(const bpf::InstalledFilter& filter) const;
  // These two return null if there is none.
  const bpf::InstalledFilter* FindOwnFilter() const;
  // The first that may take a frame which the program for `role` needs.
  const bpf::InstalledFilter* FindFirstFilter(IngressRole role) const;
  bool AdmitsProgram(uint32_t priority) const;
  // Where a new filter precedes all others of `priority`.
  bpf::TcFilter GetNewPosition(uint32_t priority) const;
  absl::Status AttachProgram(const bpf::TcFilter& position, int program_descriptor) const;

  uint32_t interface_index_;
  uint32_t handle_;
  std::vector<bpf::InstalledFilter> filters_;
};

}  // namespace shardnat::host
