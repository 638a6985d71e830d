#include "bpf/attachment.h"

#include <linux/rtnetlink.h>

#include "base/status.h"
#include "io/netlink_socket.h"
#include "io/network_interface.h"
#include "tunnel/shared_memory.h"

namespace shardnat::bpf {

Attachment::Attachment(const Object& object, const std::string& underlay_name,
                       const std::string& uplink_name, InterfaceSet& uplink)
    : object_(object),
      underlay_name_(underlay_name),
      interface_names_{underlay_name},
      uplink_(uplink) {
  if (!uplink_name.empty()) interface_names_.insert(uplink_name);
}

absl::Status Attachment::Attach() {
  for (const std::string& name : interface_names_) {
    RETURN_IF_ERROR(RefreshUplink(name));
    RETURN_IF_ERROR(object_.AttachTo(name));
  }
  return absl::OkStatus();
}

absl::Status Attachment::RefreshUplink(const std::string& name) {
  if (name == underlay_name_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto uplink, io::NetworkInterface::Open(name));
  ASSIGN_OR_RETURN(const uint32_t uplink_index, uplink.GetIndex());
  std::vector<uint32_t> indexes = {uplink_index};
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  mnl_attr_put_u32(netlink.BeginRequest(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}), IFLA_MASTER,
                   uplink_index);
  RETURN_IF_ERROR(
      netlink.SendRequest("cannot list the members of " + name, [&](const nlmsghdr& reply) {
        indexes.push_back(static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&reply))->ifi_index);
      }));
  const size_t capacity = uplink_.indexes.size();
  if (indexes.size() > capacity) {
    return MakeFailedPrecondition("uplink.interface {} has more than {} members", name,
                                  capacity - 1);
  }
  indexes.resize(capacity);
  for (size_t position = 0; position < capacity; ++position) {
    tunnel::StoreShared(uplink_.indexes[position], indexes[position]);
  }
  return absl::OkStatus();
}

void Attachment::Restore() {
  absl::Status status;
  for (const std::string& name : interface_names_) status.Update(RestoreInterface(name));
  const std::lock_guard lock(mutex_);
  status_ = status;
}

absl::Status Attachment::RestoreInterface(const std::string& name) {
  RETURN_IF_ERROR(RefreshUplink(name));
  ASSIGN_OR_RETURN(const uint32_t attached_id, GetAttachedProgramId(name));
  if (attached_id == 0) return object_.AttachTo(name);
  ASSIGN_OR_RETURN(const uint32_t own_id, object_.GetProgramId());
  if (attached_id == own_id) return absl::OkStatus();
  // Replacing it could make two processes replace each other's programs without end.
  return MakeFailedPrecondition("another XDP program, with id {}, has replaced that on {}",
                                attached_id, name);
}

absl::Status Attachment::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

}  // namespace shardnat::bpf
