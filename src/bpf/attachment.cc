#include "bpf/attachment.h"

#include <linux/rtnetlink.h>
#include <pthread.h>

#include <algorithm>
#include <set>

#include "base/status.h"
#include "io/netlink_socket.h"
#include "io/nic_settings.h"

namespace shardnat::bpf {
namespace {

constexpr Duration kWatcherStopDelay = 100ms;

}  // namespace

absl::StatusOr<std::unique_ptr<Attachment>> Attachment::Create(const Object& object,
                                                               const std::string& underlay_name,
                                                               const std::string& uplink_name) {
  std::unique_ptr<Attachment> attachment(
      new Attachment(object, underlay_name, uplink_name == underlay_name ? "" : uplink_name));
  RETURN_IF_ERROR(attachment->RefreshStacks());
  return attachment;
}

Attachment::Attachment(const Object& object, std::string underlay_name, std::string uplink_name)
    : object_(object),
      underlay_name_(std::move(underlay_name)),
      uplink_name_(std::move(uplink_name)),
      ingress_table_(object.GetMapDescriptor("ingress_roles")) {}

absl::Status Attachment::Attach() {
  RETURN_IF_ERROR(AttachToDevices(/*may_replace=*/true));
  RETURN_IF_ERROR(RefreshStacks());
  std::set<uint32_t> device_indexes;
  bool has_bond = false;
  bool has_generic_xdp = false;
  for (const auto& [name, stack] : GetStacks()) {
    device_indexes.insert(stack.device.index);
    has_bond |= stack.device.is_bond;
    has_generic_xdp |= stack.device.has_generic_xdp;
  }
  // A single device needs only XDP_TX, which the probes of routers take too.
  if ((has_bond || device_indexes.size() > 1) && !has_generic_xdp) {
    ASSIGN_OR_RETURN(RedirectMonitor monitor, RedirectMonitor::Start(object_));
    const std::lock_guard lock(mutex_);
    redirect_monitor_ = std::move(monitor);
  }
  return has_bond ? StartBondWatcher() : absl::OkStatus();
}

void Attachment::Restore() {
  const absl::Status status = AttachToDevices(/*may_replace=*/false);
  const absl::Status redirect_status =
      redirect_monitor_ ? redirect_monitor_->CheckRedirects() : absl::OkStatus();
  const std::lock_guard lock(mutex_);
  status_ = status;
  redirect_status_ = redirect_status;
}

absl::Status Attachment::RefreshStacks() {
  const std::lock_guard refresh_lock(refresh_mutex_);
  Stacks stacks;
  ASSIGN_OR_RETURN(stacks[underlay_name_], io::FindLinkStack(underlay_name_));
  // The underlay must keep its program and its roles while the uplink is missing.
  absl::Status status;
  const io::LinkStack* uplink = nullptr;
  if (!uplink_name_.empty()) {
    const absl::StatusOr<io::LinkStack> stack = io::FindLinkStack(uplink_name_);
    status = stack.status();
    if (stack.ok()) uplink = &(stacks[uplink_name_] = *stack);
  }
  status.Update(ingress_table_.Update(stacks[underlay_name_], uplink));
  const std::lock_guard lock(mutex_);
  stacks_ = std::move(stacks);
  return status;
}

Attachment::Stacks Attachment::GetStacks() const {
  const std::lock_guard lock(mutex_);
  return stacks_;
}

absl::Status Attachment::AttachToDevices(bool may_replace) {
  ASSIGN_OR_RETURN(const uint32_t own_id, object_.GetProgramId());
  absl::Status status = RefreshStacks();
  std::set<uint32_t> visited_indexes;  // Two VLANs can share a device.
  for (const auto& [name, stack] : GetStacks()) {
    if (stack.vlan_id != 0) {
      for (const io::Link& link : stack.receivers)
        status.Update(io::DisableVlanStripping(link.name));
    }
    const io::Link& device = stack.device;
    if (device.xdp_program_id == own_id || !visited_indexes.insert(device.index).second) continue;
    // Two processes must not replace each other's programs without end.
    status.Update(
        may_replace || device.xdp_program_id == 0
            ? object_.AttachTo(device.name)
            : MakeFailedPrecondition("another XDP program, with id {}, has replaced that on {}",
                                     device.xdp_program_id, device.name));
  }
  return status;
}

// The program ignores a bond's new active member until the next refresh, which must not wait for
// Restore().
absl::Status Attachment::StartBondWatcher() {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  RETURN_IF_ERROR(netlink.JoinGroup(RTNLGRP_LINK));
  bond_watcher_ =
      std::jthread([this, netlink = std::move(netlink)](const std::stop_token& token) mutable {
        pthread_setname_np(pthread_self(), "bond-watcher");
        while (!token.stop_requested()) {
          // Restore() reports the errors.
          if (netlink.WaitForNotification(kWatcherStopDelay)) RefreshStacks().IgnoreError();
        }
      });
  return absl::OkStatus();
}

absl::StatusOr<NextHop> Attachment::FindOutput(const std::string& interface_name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = stacks_.find(interface_name);
  if (entry == stacks_.end()) {
    return MakeFailedPrecondition("the route uses {}, which is not uplink.interface",
                                  interface_name);
  }
  const io::LinkStack& stack = entry->second;
  const auto has_driver_xdp = [](const auto& other) {
    return !other.second.device.has_generic_xdp;
  };
  if (stack.device.has_generic_xdp && std::ranges::any_of(stacks_, has_driver_xdp)) {
    return MakeFailedPrecondition("the driver of {} has no XDP", stack.device.name);
  }
  return NextHop{.interface_index = stack.device.index, .vlan_id = stack.vlan_id};
}

absl::Status Attachment::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

absl::Status Attachment::GetRedirectStatus() const {
  const std::lock_guard lock(mutex_);
  return redirect_status_;
}

void Attachment::AddDropCounters(CounterMap& total) const {
  const std::lock_guard lock(mutex_);
  total["xdp_redirect_failed"] += redirect_monitor_ ? redirect_monitor_->ReadDropCount() : 0;
}

}  // namespace shardnat::bpf
