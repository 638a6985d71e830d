#include "router/vm_directory.h"

#include <algorithm>

namespace shardnat::router {
namespace {

// A peer that falls behind by more removals keeps entries for VMs that are gone. It then passes
// their packets to this worker, which drops them.
constexpr size_t kMaxRemovalRecordCount = 65'536;

}  // namespace

const RemoteVm* VmDirectory::FindRemoteVm(VmId vm) const {
  const auto entry = remote_vms_.find(vm);
  return entry == remote_vms_.end() ? nullptr : &entry->second;
}

std::vector<AttachmentStatus> VmDirectory::ListAttachments(TenantId tenant,
                                                           Ipv4Address inside_address) const {
  std::vector<AttachmentStatus> attachments;
  for (const auto& [vm, local] : local_vms_) {
    if (local.tenant == tenant && local.inside_address == inside_address) {
      attachments.push_back({vm, HostId{local.host->GetPeer().node}, local.host->IsUp()});
    }
  }
  return attachments;
}

void VmDirectory::AddLocalVm(VmId vm, LocalVm local) {
  const RemoteVm* remote = FindRemoteVm(vm);
  if (remote != nullptr && remote->move_counter > local.move_counter) return;
  if (const LocalVm* previous = FindLocalVm(vm)) {
    if (previous->move_counter > local.move_counter) return;
    RemoveLocalVm(vm, *previous->host);
  }
  local.log_sequence = ++last_sequence_;
  log_[last_sequence_] = {vm, local.move_counter, 1};
  local_vms_[vm] = local;
}

void VmDirectory::RemoveLocalVm(VmId vm, const wire::Link& host) {
  const LocalVm* local = FindLocalVm(vm);
  if (local == nullptr || local->host != &host) return;
  hosts_to_notify_.insert(host.GetPeer());
  log_.erase(local->log_sequence);
  log_[++last_sequence_] = {vm, local->move_counter, 0};
  local_vms_.erase(vm);
  removal_sequences_.push_back(last_sequence_);
  if (removal_sequences_.size() > kMaxRemovalRecordCount) {
    log_.erase(removal_sequences_.front());
    removal_sequences_.pop_front();
  }
}

void VmDirectory::ApplyRemoteRecord(wire::RouterWorkerId router, const DirectoryRecord& record) {
  RemoteVm& remote = remote_vms_[record.vm];
  auto& routers = remote.routers;
  routers.erase(std::remove(routers.begin(), routers.end(), router), routers.end());
  if (record.is_attached != 0 && record.move_counter >= remote.move_counter) {
    if (record.move_counter > remote.move_counter) routers.clear();
    routers.insert(routers.begin(), router);
    remote.move_counter = record.move_counter;
  }
  if (routers.empty()) remote_vms_.erase(record.vm);

  const LocalVm* local = FindLocalVm(record.vm);
  if (record.is_attached != 0 && local != nullptr && local->move_counter < record.move_counter) {
    RemoveLocalVm(record.vm, *local->host);
  }
}

}  // namespace shardnat::router
