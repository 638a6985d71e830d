#include "host/kernel/offload_device.h"

#include <net/if.h>

#include "base/status.h"
#include "bpf/tc_filter.h"
#include "io/network_interface.h"
#include "io/nic_settings.h"
#include "io/veth_pair.h"

namespace shardnat::host {
namespace {

io::VethPair GetOffloadPair(HostId host) {
  return {.name = fmt::format("nattx{:x}", ToNumber(host)),
          .peer_name = fmt::format("natrx{:x}", ToNumber(host))};
}

}  // namespace

absl::StatusOr<uint32_t> OpenOffloadDevice(HostId host, int program_descriptor,
                                           bool replaces_program) {
  const io::VethPair pair = GetOffloadPair(host);
  if (if_nametoindex(pair.name.c_str()) == 0) RETURN_IF_ERROR(io::CreateVethPair(pair));
  // The kernel also segments every packet whose checksum the device cannot finish.
  RETURN_IF_ERROR(io::DisableFeatures(pair.name, {"tx-checksum-ip-generic"}));
  const bpf::TcFilter filter{.interface_index = if_nametoindex(pair.peer_name.c_str())};
  if (replaces_program || !bpf::HasTcProgram(filter)) {
    RETURN_IF_ERROR(bpf::AttachTcProgram(filter, program_descriptor));
  }
  for (const std::string& name : {pair.peer_name, pair.name}) {
    ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
    if (interface.IsRunning().value_or(false)) continue;
    io::DisableIpv6Addresses(if_nametoindex(name.c_str()));
    RETURN_IF_ERROR(interface.SetLinkUp());
  }
  return if_nametoindex(pair.name.c_str());
}

uint64_t ReadOffloadDropCount(HostId host) {
  return io::ReadTransmitDropCount(GetOffloadPair(host).name);
}

void DeleteOffloadDevice(HostId host) {
  io::DeleteLink(if_nametoindex(GetOffloadPair(host).name.c_str()));
}

}  // namespace shardnat::host
