#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <string>

#include "bpf/object.h"

namespace shardnat::bpf {

// Keeps a node's XDP program attached to its interfaces.
class Attachment {
 public:
  // `uplink_name` may be empty. If it names a second interface, `uplink_index` is kept equal to
  // that one's index, which changes when its driver is reloaded.
  Attachment(const Object& object, const std::string& underlay_name, const std::string& uplink_name,
             uint32_t& uplink_index);

  const std::set<std::string>& GetInterfaceNames() const { return interface_names_; }

  // Replaces any other program.
  absl::Status Attach();
  // Attaches the program to each interface that has none. Call it periodically, on one thread.
  void Restore();
  // Why the last Restore() has left an interface without the program, or OK. Thread-safe.
  absl::Status GetStatus() const;

 private:
  absl::Status AttachTo(const std::string& name);
  absl::Status RestoreInterface(const std::string& name);

  const Object& object_;
  const std::string underlay_name_;
  std::set<std::string> interface_names_;
  uint32_t& uplink_index_;
  mutable std::mutex mutex_;
  absl::Status status_;  // Guarded by mutex_.
};

}  // namespace shardnat::bpf
