#include "xdp/filter.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <netinet/in.h>

#include "os/system_error.h"
#include "xdp/program.h"

namespace shardnat::xdp {
namespace {

using os::CheckSystemCall;

constexpr uint32_t kMaxQueueCount = 64;
constexpr uint32_t kMaxDestinationCount = 65'536;

DestinationKey MakeKey(Ipv4Prefix prefix) { return {prefix.length, htonl(prefix.base.value)}; }

}  // namespace

absl::StatusOr<Filter> Filter::CreateForUdpPorts(Endpoint first_endpoint, int port_stride) {
  Filter filter;
  RETURN_IF_ERROR(filter.CreateSocketMap());
  RETURN_IF_ERROR(filter.LoadProgram(
      BuildUdpPortProgram(first_endpoint, port_stride, filter.socket_map_.Get())));
  return filter;
}

absl::StatusOr<Filter> Filter::CreateForDestinations() {
  Filter filter;
  RETURN_IF_ERROR(filter.CreateSocketMap());
  const bpf_map_create_opts options = {.sz = sizeof(options), .map_flags = BPF_F_NO_PREALLOC};
  filter.destination_map_ = os::FileDescriptor(bpf_map_create(BPF_MAP_TYPE_LPM_TRIE, "destinations",
                                                              sizeof(DestinationKey), sizeof(bool),
                                                              kMaxDestinationCount, &options));
  RETURN_IF_ERROR(
      CheckSystemCall(filter.destination_map_.Get(), "cannot create the XDP destination map"));
  RETURN_IF_ERROR(filter.LoadProgram(
      BuildDestinationProgram(filter.destination_map_.Get(), filter.socket_map_.Get())));
  return filter;
}

absl::Status Filter::SetDestinations(const std::set<Ipv4Prefix>& prefixes) {
  for (const Ipv4Prefix prefix : prefixes) {
    if (destinations_.contains(prefix)) continue;
    const DestinationKey key = MakeKey(prefix);
    const bool value = true;
    RETURN_IF_ERROR(
        CheckSystemCall(bpf_map_update_elem(destination_map_.Get(), &key, &value, BPF_ANY),
                        "cannot add a prefix to the XDP destination map"));
    destinations_.insert(prefix);
  }
  std::erase_if(destinations_, [&](Ipv4Prefix prefix) {
    const DestinationKey key = MakeKey(prefix);
    return !prefixes.contains(prefix) && bpf_map_delete_elem(destination_map_.Get(), &key) == 0;
  });
  return absl::OkStatus();
}

absl::Status Filter::AddSocket(int queue_index, int descriptor) {
  return CheckSystemCall(bpf_map_update_elem(socket_map_.Get(), &queue_index, &descriptor, BPF_ANY),
                         "cannot register the XDP socket of queue {}", queue_index);
}

absl::Status Filter::AttachTo(const std::string& interface) {
  const int index = static_cast<int>(if_nametoindex(interface.c_str()));
  // The kernel's generic mode runs after GRO, which may have merged datagrams.
  static const bpf_link_create_opts options = {.sz = sizeof(options), .flags = XDP_FLAGS_DRV_MODE};
  attachment_ = os::FileDescriptor(bpf_link_create(program_.Get(), index, BPF_XDP, &options));
  return CheckSystemCall(attachment_.Get(), "cannot attach an XDP program to {}", interface);
}

absl::Status Filter::CreateSocketMap() {
  socket_map_ = os::FileDescriptor(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "sockets", sizeof(int),
                                                  sizeof(int), kMaxQueueCount, nullptr));
  return CheckSystemCall(socket_map_.Get(),
                         "cannot create the XDP socket map, which needs CAP_BPF");
}

absl::Status Filter::LoadProgram(std::span<const bpf_insn> instructions) {
  program_ = os::FileDescriptor(bpf_prog_load(BPF_PROG_TYPE_XDP, "shardnat", "",
                                              instructions.data(), instructions.size(), nullptr));
  return CheckSystemCall(program_.Get(), "cannot load the XDP program");
}

}  // namespace shardnat::xdp
