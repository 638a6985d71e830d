// Usage: bench_switch INTERFACE=PREFIX...
// Turns the interfaces of this network namespace into a switch, and exits. Like a physical one, it
// hands raw frames to its neighbors, so their XDP programs pay for no socket buffer.

#include <net/if.h>

#include <iostream>

#include "base/address.h"
#include "bench/switch/routes.h"
#include "bpf/object.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetSwitchProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::bench {
namespace {

absl::Status StartSwitch(std::span<char* const> arguments) {
  ASSIGN_OR_RETURN(const auto object, bpf::Object::Open(bpf::GetSwitchProgram()));
  RETURN_IF_ERROR(object->Load());
  ASSIGN_OR_RETURN(const std::span<SwitchRoutes> tables, object->MapArray<SwitchRoutes>("routes"));
  SwitchRoutes& routes = tables.front();
  if (arguments.size() > routes.size())
    return MakeInvalidArgument("expected at most {} routes", routes.size());
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view argument = arguments[index];
    const std::string name(argument.substr(0, argument.find('=')));
    ASSIGN_OR_RETURN(const Ipv4Prefix prefix,
                     ParseIpv4Prefix(argument.substr(argument.find('=') + 1)));
    RETURN_IF_ERROR(object->AttachTo(name));
    routes[index] = {prefix.base, static_cast<uint32_t>(prefix.GetAddressCount()),
                     if_nametoindex(name.c_str())};
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace shardnat::bench

int main(int argc, char** argv) {
  const absl::Status status = shardnat::bench::StartSwitch({argv + 1, argv + argc});
  if (!status.ok()) std::cerr << "bench_switch: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
