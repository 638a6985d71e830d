#include "bpf/tc_filter.h"

#include <bpf/libbpf.h>

#include <cstring>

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

}  // namespace shardnat::bpf
