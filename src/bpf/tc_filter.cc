#include "bpf/tc_filter.h"

#include <bpf/libbpf.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>

#include <cstring>

#include "base/status.h"
#include "io/netlink_socket.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

// libbpf checks that the padding is zero too.
struct TcRequest {
  explicit TcRequest(const TcFilter& filter) {
    std::memset(&hook, 0, sizeof(hook));
    hook.sz = sizeof(hook);
    hook.ifindex = static_cast<int>(filter.interface_index);
    hook.attach_point = filter.hook == TcFilter::Hook::kIngress ? BPF_TC_INGRESS : BPF_TC_EGRESS;
    std::memset(&options, 0, sizeof(options));
    options.sz = sizeof(options);
    options.handle = filter.handle;
    options.priority = filter.priority;
  }

  bpf_tc_hook hook;
  bpf_tc_opts options;
};

tcmsg MakeIngressHeader(uint32_t interface_index, uint32_t priority = 0) {
  return {.tcm_ifindex = static_cast<int>(interface_index),
          .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS),
          .tcm_info = priority << 16};
}

const tcmsg& GetHeader(const nlmsghdr& reply) {
  return *static_cast<const tcmsg*>(mnl_nlmsg_get_payload(&reply));
}

InstalledFilter ParseFilter(const nlmsghdr& reply) {
  const tcmsg& header = GetHeader(reply);
  const Bytes attributes = io::GetAttributes(reply, sizeof(tcmsg));
  InstalledFilter filter{.position = {.interface_index = static_cast<uint32_t>(header.tcm_ifindex),
                                      .priority = header.tcm_info >> 16,
                                      .handle = header.tcm_handle},
                         .kind = std::string(io::ReadString(attributes, TCA_KIND)),
                         .protocol = be16toh(TC_H_MIN(header.tcm_info))};
  if (filter.kind != "bpf") return filter;
  const Bytes options = io::FindAttribute(attributes, TCA_OPTIONS);
  filter.program_id = io::ReadNumber<uint32_t>(options, TCA_BPF_ID);
  filter.program_name = io::ReadString(options, TCA_BPF_NAME);
  return filter;
}

}  // namespace

absl::Status AttachTcProgram(const TcFilter& filter, int program_descriptor) {
  TcRequest request(filter);
  request.options.prog_fd = program_descriptor;
  request.options.flags = BPF_TC_F_REPLACE;
  const int result = bpf_tc_hook_create(&request.hook);
  return os::CheckSystemCall(
      result < 0 && result != -EEXIST ? result : bpf_tc_attach(&request.hook, &request.options),
      "cannot attach a TC program with priority {} to the interface with index {}, which needs the "
      "modules sch_ingress and cls_bpf",
      filter.priority, filter.interface_index);
}

bool HasTcProgram(const TcFilter& filter) {
  TcRequest request(filter);
  return bpf_tc_query(&request.hook, &request.options) == 0;
}

absl::Status DetachTcProgram(const TcFilter& filter) {
  const TcRequest request(filter);
  return os::CheckSystemCall(bpf_tc_detach(&request.hook, &request.options),
                             "cannot detach the TC program of the interface with index {}",
                             filter.interface_index);
}

absl::StatusOr<std::vector<InstalledFilter>> ListIngressFilters(uint32_t interface_index) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  // A frame reaches another chain only through a filter of the first.
  mnl_attr_put_u32(
      netlink.BeginRequest(RTM_GETTFILTER, NLM_F_DUMP, MakeIngressHeader(interface_index)),
      TCA_CHAIN, 0);
  std::vector<InstalledFilter> filters;
  const auto add_filter = [&](const nlmsghdr& reply) {
    InstalledFilter filter = ParseFilter(reply);
    // The kernel lists each priority with the handle 0, and then its filters.
    if ((filter.kind == "bpf") == (filter.position.handle != 0))
      filters.push_back(std::move(filter));
  };
  RETURN_IF_ERROR(netlink.SendRequest(
      fmt::format("cannot list the TC filters of the interface with index {}", interface_index),
      add_filter));
  return filters;
}

absl::Status DeleteIngressFilters(uint32_t interface_index, uint32_t priority) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  netlink.BeginRequest(RTM_DELTFILTER, 0, MakeIngressHeader(interface_index, priority));
  return netlink.SendRequest(
      fmt::format("cannot delete the TC filters with priority {} of the interface with index {}",
                  priority, interface_index));
}

absl::StatusOr<std::string> FindIngressQdiscKind(uint32_t interface_index) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  const auto index = static_cast<int>(interface_index);
  netlink.BeginRequest(RTM_GETQDISC, NLM_F_DUMP, tcmsg{.tcm_ifindex = index});
  std::string kind;
  RETURN_IF_ERROR(netlink.SendRequest("cannot list the qdiscs", [&](const nlmsghdr& reply) {
    if (GetHeader(reply).tcm_ifindex != index || GetHeader(reply).tcm_parent != TC_H_INGRESS)
      return;
    kind = io::ReadString(io::GetAttributes(reply, sizeof(tcmsg)), TCA_KIND);
  }));
  return kind;
}

}  // namespace shardnat::bpf
