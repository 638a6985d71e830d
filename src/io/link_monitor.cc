#include "io/link_monitor.h"

#include <linux/rtnetlink.h>

#include "base/status.h"

namespace shardnat::io {

absl::StatusOr<LinkMonitor> LinkMonitor::Open() {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  for (const int group : {RTNLGRP_LINK, RTNLGRP_TC}) RETURN_IF_ERROR(netlink.JoinGroup(group));
  return LinkMonitor(std::move(netlink));
}

LinkChanges LinkMonitor::ReadChanges() {
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  LinkChanges changes;
  changes.is_complete = netlink_.ReadNotifications([&](const nlmsghdr& message) {
    if (mnl_nlmsg_get_payload_len(&message) < sizeof(ifinfomsg)) return;
    const auto* header = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message));
    changes.changed.insert(header->ifi_index);
    // With AF_BRIDGE, the device has only left its bridge.
    if (message.nlmsg_type == RTM_DELLINK && header->ifi_family == AF_UNSPEC) {
      changes.deleted.insert(header->ifi_index);
    }
  });
  return changes;
}

}  // namespace shardnat::io
