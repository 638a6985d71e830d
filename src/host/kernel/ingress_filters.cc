#include "host/kernel/ingress_filters.h"

#include <linux/if_ether.h>

#include <algorithm>

#include "base/status.h"

namespace shardnat::host {
namespace {

using bpf::InstalledFilter;

constexpr uint32_t kFirstPriority = 1;
// Unusual, because all filters of one priority must be of one kind.
constexpr uint32_t kUnderlayPriority = 83;
// Only a new handle precedes the other filters of its priority, so a host alternates between two.
constexpr uint32_t kAlternateHandleFlag = 1U << 30;

const char* GetProgramName(IngressRole role) {
  return role == IngressRole::kVmDevice ? "forward_from_vm" : "receive_underlay";
}

bool HasRole(const InstalledFilter& filter, IngressRole role) {
  constexpr size_t kKernelNameSize = 15;
  return filter.program_name.starts_with(
      std::string_view(GetProgramName(role)).substr(0, kKernelNameSize));
}

}  // namespace

absl::StatusOr<IngressFilters> IngressFilters::Read(uint32_t interface_index, HostId host) {
  ASSIGN_OR_RETURN(std::vector<InstalledFilter> filters, bpf::ListIngressFilters(interface_index));
  // The handle must not be 0.
  return IngressFilters(interface_index, ToNumber(host) | 1U << 31, std::move(filters));
}

std::optional<IngressRole> IngressFilters::FindOwnRole() const {
  const InstalledFilter* own = FindOwnFilter();
  if (own == nullptr) return std::nullopt;
  return HasRole(*own, IngressRole::kVmDevice) ? IngressRole::kVmDevice : IngressRole::kUnderlay;
}

absl::Status IngressFilters::CheckVmDeviceIsFree() const {
  if (FindOwnRole() == IngressRole::kVmDevice) return absl::OkStatus();
  if (!AdmitsProgram(kFirstPriority)) {
    return MakeFailedPrecondition(
        "its {} filter with priority 1 would take frames before the gateway; delete that filter",
        filters_.front().kind);
  }
  ASSIGN_OR_RETURN(const std::string kind, bpf::FindIngressQdiscKind(interface_index_));
  if (kind.empty() || kind == "clsact") return absl::OkStatus();
  return MakeFailedPrecondition(
      "it has an {} qdisc, as for libvirt's outbound bandwidth limit, whose filters the gateway "
      "would bypass and whose deletion would end the confinement; delete that qdisc",
      kind);
}

absl::StatusOr<IngressFilters::Outcome> IngressFilters::InstallProgram(
    IngressRole role, const bpf::Object& programs) const {
  const int program = programs.GetProgramDescriptor(GetProgramName(role));
  uint32_t priority = role == IngressRole::kVmDevice ? kFirstPriority : kUnderlayPriority;
  const InstalledFilter* first = FindFirstFilter(role);
  ASSIGN_OR_RETURN(const uint32_t program_id, programs.GetProgramId(GetProgramName(role)));
  if (first != nullptr && IsOwn(*first) && first->position.priority <= priority) {
    RETURN_IF_ERROR(first->program_id == program_id ? DeleteOwnFilters(first->position)
                                                    : AttachProgram(first->position, program));
    return first->program_id == program_id ? Outcome::kUnchanged : Outcome::kInstalled;
  }
  if (first != nullptr) priority = std::min(priority, first->position.priority);
  while (priority > kFirstPriority && !AdmitsProgram(priority)) --priority;
  if (!AdmitsProgram(priority) && role == IngressRole::kUnderlay) {
    const InstalledFilter* own = FindOwnFilter();
    if (own == nullptr || own->program_id != program_id) {
      RETURN_IF_ERROR(AttachProgram(
          own == nullptr ? GetNewPosition(kUnderlayPriority) : own->position, program));
    }
    return Outcome::kBehindOtherFilter;
  }
  if (!AdmitsProgram(priority)) {
    RETURN_IF_ERROR(bpf::DeleteIngressFilters(interface_index_, priority));
  }
  RETURN_IF_ERROR(AttachProgram(GetNewPosition(priority), program));
  return Outcome::kInstalled;
}

absl::Status IngressFilters::ReplaceProgram(IngressRole role, const bpf::Object& programs) const {
  const InstalledFilter* own = FindOwnFilter();
  if (own == nullptr) return absl::OkStatus();
  return AttachProgram(own->position, programs.GetProgramDescriptor(GetProgramName(role)));
}

absl::Status IngressFilters::DeleteOwnFilters(const std::optional<bpf::TcFilter>& kept) const {
  for (const InstalledFilter& filter : filters_) {
    if (IsOwn(filter) && filter.position != kept) {
      RETURN_IF_ERROR(bpf::DetachTcProgram(filter.position));
    }
  }
  return absl::OkStatus();
}

bool IngressFilters::IsOwn(const InstalledFilter& filter) const {
  return filter.program_id != 0 &&
         ((filter.position.handle ^ handle_) & ~kAlternateHandleFlag) == 0;
}

const InstalledFilter* IngressFilters::FindOwnFilter() const {
  const auto own = std::ranges::find_if(filters_, std::bind_front(&IngressFilters::IsOwn, this));
  return own == filters_.end() ? nullptr : &*own;
}

const InstalledFilter* IngressFilters::FindFirstFilter(IngressRole role) const {
  for (const InstalledFilter& filter : filters_) {
    if (role == IngressRole::kVmDevice || IsOwn(filter)) return &filter;
    // Another agent's program takes only its own datagrams.
    const bool matches_ipv4 = filter.protocol == ETH_P_ALL || filter.protocol == ETH_P_IP;
    if (matches_ipv4 && !HasRole(filter, role)) return &filter;
  }
  return nullptr;
}

bool IngressFilters::AdmitsProgram(uint32_t priority) const {
  return std::ranges::all_of(filters_, [priority](const InstalledFilter& filter) {
    return filter.position.priority != priority ||
           (filter.kind == "bpf" && filter.protocol == ETH_P_ALL);
  });
}

bpf::TcFilter IngressFilters::GetNewPosition(uint32_t priority) const {
  bpf::TcFilter position{
      .interface_index = interface_index_, .priority = priority, .handle = handle_};
  if (std::ranges::count(filters_, position, &InstalledFilter::position) != 0) {
    position.handle ^= kAlternateHandleFlag;
  }
  return position;
}

absl::Status IngressFilters::AttachProgram(const bpf::TcFilter& position,
                                           int program_descriptor) const {
  RETURN_IF_ERROR(bpf::AttachTcProgram(position, program_descriptor));
  return DeleteOwnFilters(position);
}

}  // namespace shardnat::host
