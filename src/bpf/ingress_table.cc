#include "bpf/ingress_table.h"

#include <bpf/bpf.h>

#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

void AddRoles(const io::LinkStack& stack, IngressRole role, std::map<Ingress, IngressRole>& roles) {
  for (const io::Link& receiver : stack.receivers) {
    // The kernel drops what a switch floods to a backup member, but only after XDP.
    const bool is_backup = receiver.is_backup_member && !stack.device.accepts_backup_members;
    roles[{receiver.index, stack.vlan_id}] = is_backup ? IngressRole::kIgnored : role;
    roles.try_emplace({receiver.index, /*vlan_id=*/0}, IngressRole::kIgnored);
  }
}

}  // namespace

absl::Status IngressTable::Update(const io::LinkStack& underlay, const io::LinkStack* uplink) {
  std::map<Ingress, IngressRole> roles;
  if (uplink != nullptr) AddRoles(*uplink, IngressRole::kUplink, roles);
  AddRoles(underlay, IngressRole::kUnderlay, roles);
  if (roles == roles_) return absl::OkStatus();
  for (const auto& [ingress, role] : roles_) {
    if (!roles.contains(ingress)) bpf_map_delete_elem(map_descriptor_, &ingress);
  }
  for (const auto& [ingress, role] : roles) {
    RETURN_IF_ERROR(
        os::CheckSystemCall(bpf_map_update_elem(map_descriptor_, &ingress, &role, BPF_ANY),
                            "cannot tell the XDP program the role of the device with index {}",
                            ingress.interface_index));
  }
  roles_ = std::move(roles);
  return absl::OkStatus();
}

}  // namespace shardnat::bpf
