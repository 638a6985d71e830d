#include "bpf/redirect_monitor.h"

#include <bpf/bpf.h>

#include <system_error>

#include "base/check.h"
#include "io/route_lookup.h"
#include "os/clock.h"
#include "os/system_error.h"

namespace shardnat::bpf {

Bytes GetRedirectPrograms();  // See CMakeLists.txt.

absl::StatusOr<RedirectMonitor> RedirectMonitor::Start(const Object& program) {
  RedirectMonitor monitor;
  ASSIGN_OR_RETURN(monitor.object_, Object::Open(GetRedirectPrograms()));
  monitor.object_->ReuseMap("interface_states", program.GetMapDescriptor("interface_states"));
  RETURN_IF_ERROR(monitor.object_->Load());
  for (const auto& [tracepoint, program_name] : {std::pair("xdp_devmap_xmit", "shardnat_flush"),
                                                 std::pair("xdp_redirect_err", "shardnat_error")}) {
    const int descriptor =
        bpf_raw_tracepoint_open(tracepoint, monitor.object_->GetProgramDescriptor(program_name));
    RETURN_IF_ERROR(os::CheckSystemCall(descriptor, "cannot open the tracepoint {}", tracepoint));
    monitor.tracepoints_.emplace_back(descriptor);
  }
  return monitor;
}

absl::Status RedirectMonitor::CheckRedirects() const {
  const std::vector<InterfaceState> states = ReadStates();
  for (uint32_t cpu_index = 0; cpu_index < states.size(); ++cpu_index) {
    const InterfaceState& state = states[cpu_index];
    if (Time(Duration(state.retry_time_ns)) <= os::ReadClock()) continue;
    return MakeFailedPrecondition(
        "{} refuses the frames that XDP redirects on CPU {} ({}); some drivers need a channel for "
        "each CPU",
        io::Route{state.failed_target_index}.GetInterfaceName(), cpu_index,
        std::generic_category().message(static_cast<int>(state.redirect_error)));
  }
  return absl::OkStatus();
}

uint64_t RedirectMonitor::ReadDropCount() const {
  uint64_t count = 0;
  for (const InterfaceState& state : ReadStates()) count += state.dropped_redirect_count;
  return count;
}

std::vector<InterfaceState> RedirectMonitor::ReadStates() const {
  std::vector<InterfaceState> states(GetPossibleCpuCount());
  const uint32_t key = 0;
  SHARDNAT_CHECK(
      bpf_map_lookup_elem(object_->GetMapDescriptor("interface_states"), &key, states.data()) == 0);
  return states;
}

}  // namespace shardnat::bpf
