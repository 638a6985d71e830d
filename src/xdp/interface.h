#pragma once

#include <memory>
#include <string>
#include <vector>

#include "xdp/filter.h"
#include "xdp/port.h"

namespace shardnat::xdp {

// An Ethernet interface with an attached filter and a port on each of its first queues.
struct Interface {
  static absl::StatusOr<Interface> Open(const std::string& name, int queue_count, Filter filter);

  io::NetworkInterface device;
  std::vector<std::unique_ptr<Port>> ports;
  Filter filter;
};

}  // namespace shardnat::xdp
