#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/counters.h"
#include "bpf/ingress_table.h"
#include "bpf/next_hop.h"
#include "bpf/object.h"
#include "bpf/redirect_monitor.h"
#include "io/link_lookup.h"

namespace shardnat::bpf {

// Keeps a node's XDP program, which includes bpf/interfaces.h, attached to its interfaces. The
// program of a VLAN runs on its parent, whose driver may have XDP.
class Attachment {
 public:
  // `uplink_name` may be empty. Changes no interface.
  static absl::StatusOr<std::unique_ptr<Attachment>> Create(const Object& object,
                                                            const std::string& underlay_name,
                                                            const std::string& uplink_name);

  // Replaces any other program. Call it once.
  absl::Status Attach();
  // Attaches the program to each interface that has none, as after its driver was reloaded, and
  // updates the statuses. Call it periodically, on the same thread.
  void Restore();

  // The rest is thread-safe.

  // A NextHopTable::OutputFinder.
  absl::StatusOr<NextHop> FindOutput(const std::string& interface_name) const;
  // Why the last Restore() has left an interface without the program, or OK.
  absl::Status GetStatus() const;
  // The last result of RedirectMonitor::CheckRedirects().
  absl::Status GetRedirectStatus() const;
  void AddDropCounters(CounterMap& total) const;

 private:
  using Stacks = std::map<std::string, io::LinkStack>;  // By the name of the interface.

  Attachment(const Object& object, std::string underlay_name, std::string uplink_name);

  absl::Status RefreshStacks();
  Stacks GetStacks() const;
  // Replaces another program only if `may_replace`.
  absl::Status AttachToDevices(bool may_replace);
  absl::Status StartBondWatcher();

  const Object& object_;
  const std::string underlay_name_;
  const std::string uplink_name_;  // Empty unless it is a second interface.

  std::mutex refresh_mutex_;  // Orders the refreshes, and guards `ingress_table_`.
  IngressTable ingress_table_;

  mutable std::mutex mutex_;  // Guards the next four.
  Stacks stacks_;
  std::optional<RedirectMonitor> redirect_monitor_;  // Only Attach() writes it.
  absl::Status status_;
  absl::Status redirect_status_;

  std::jthread bond_watcher_;
};

}  // namespace shardnat::bpf
