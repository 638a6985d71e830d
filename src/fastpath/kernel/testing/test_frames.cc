#include "fastpath/kernel/testing/test_frames.h"

#include <bpf/bpf.h>

#include "base/check.h"
#include "base/concatenate.h"
#include "base/status.h"
#include "fastpath/testing/test_worker.h"

namespace shardnat::fastpath {

absl::StatusOr<KernelFastPath> LoadTestFastPath(const Config& config, Random& random) {
  const Listener listener{.address = kTestShardEndpoint.address,
                          .first_port = kTestShardEndpoint.port,
                          .port_count = 1};
  ASSIGN_OR_RETURN(KernelFastPath path, KernelFastPath::Load(config, listener, 1 << 16, random));
  const auto add_next_hop = [&](Ipv4Address address) {
    SHARDNAT_CHECK(
        bpf_map_update_elem(path.GetNextHopMapDescriptor(), &address, &kTestNextHop, BPF_ANY) == 0);
  };
  add_next_hop(bpf::kInternetDestination);
  for (uint32_t number = 0; number < 2000; ++number) {
    add_next_hop(TestFlow(number, packet::Protocol::kTcp, {}, 2000).attachment.host_address);
  }
  return path;
}

tunnel::Buffer BuildPlainFrame(Bytes packet) {
  return ConcatenateBytes(tunnel::Buffer{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0x08, 0x00}, packet);
}

tunnel::Buffer BuildTunnelFrame(Bytes datagram) {
  return BuildPlainFrame(packet::BuildPacket({.protocol = packet::Protocol::kUdp,
                                              .source = kTestRouterEndpoint,
                                              .destination = kTestShardEndpoint,
                                              .payload = std::string(AsStringView(datagram))}));
}

ProgramResult RunProgram(const KernelFastPath& path, Bytes frame) {
  tunnel::Buffer output(frame.size() + tunnel::kMaxOverhead);
  bpf_test_run_opts options{};
  options.sz = sizeof(options);
  options.data_in = frame.data();
  options.data_size_in = frame.size();
  options.data_out = output.data();
  options.data_size_out = output.size();
  SHARDNAT_CHECK(bpf_prog_test_run_opts(path.object().GetProgramDescriptor(), &options) == 0);
  output.resize(options.data_size_out);
  return {options.retval, std::move(output), Duration(options.duration)};
}

}  // namespace shardnat::fastpath
