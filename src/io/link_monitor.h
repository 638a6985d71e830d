#pragma once

#include <set>

#include "io/netlink_socket.h"

namespace shardnat::io {

// Interface indexes.
struct LinkChanges {
  std::set<uint32_t> changed;  // The device, one of its qdiscs or one of its filters.
  std::set<uint32_t> deleted;  // Or moved to another namespace. Another may have the index now.
  bool is_complete = true;     // False if the kernel has dropped notifications.
};

// Collects the changes of the devices of the network namespace in which it was opened.
class LinkMonitor {
 public:
  static absl::StatusOr<LinkMonitor> Open();

  // Returns those since the last call, without blocking.
  LinkChanges ReadChanges();

 private:
  explicit LinkMonitor(NetlinkSocket netlink) : netlink_(std::move(netlink)) {}

  NetlinkSocket netlink_;
};

}  // namespace shardnat::io
