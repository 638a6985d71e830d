#pragma once

#include "router/destination_filter.h"
#include "router/route_table.h"
#include "router/uplink_table.h"
#include "router/vm_directory.h"
#include "wire/router_links.h"

namespace shardnat::router {

// What a router worker's control plane maintains for its data plane.
struct ForwardingTables {
  RouteTable routes;
  DestinationFilter destination_filter;
  wire::RouterLinks peer_routers;
  wire::LinkGroup peers_with_uplink{};
  UplinkTable uplinks{};
  VmDirectory directory{};
  bool is_full_mesh = false;  // See wire::IsFullMesh().
  bool is_shutting_down = false;
  bool is_uplink_device_usable = true;  // See RouterWorker::SetUplinkDeviceUsable().
};

}  // namespace shardnat::router
