#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <string>

#include "bpf/interface_set.h"
#include "bpf/object.h"

namespace shardnat::bpf {

// Keeps a node's XDP program attached to its interfaces.
class Attachment {
 public:
  // `uplink_name` may be empty. If it names a second interface, `uplink` follows that one's
  // members and its index, which changes when its driver is reloaded.
  Attachment(const Object& object, const std::string& underlay_name, const std::string& uplink_name,
             InterfaceSet& uplink);

  const std::set<std::string>& GetInterfaceNames() const { return interface_names_; }

  // Replaces any other program.
  absl::Status Attach();
  // Attaches the program to each interface that has none. Call it periodically, on one thread.
  void Restore();
  // Why the last Restore() has left an interface without the program, or OK. Thread-safe.
  absl::Status GetStatus() const;

 private:
  absl::Status RefreshUplink(const std::string& name);
  absl::Status RestoreInterface(const std::string& name);

  const Object& object_;
  const std::string underlay_name_;
  std::set<std::string> interface_names_;
  InterfaceSet& uplink_;
  mutable std::mutex mutex_;
  absl::Status status_;  // Guarded by mutex_.
};

}  // namespace shardnat::bpf
