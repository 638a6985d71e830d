#include "bench/generator/wire.h"

#include <bpf/bpf.h>

#include <array>

#include "os/system_error.h"

namespace shardnat::bench {
namespace {

constexpr io::MacAddress kGatewayMacAddress = {2, 0, 0, 0, 0, 1};

absl::StatusOr<os::FileDescriptor> AttachRelay(const std::string& source,
                                               const std::string& target) {
  const auto source_index = static_cast<int32_t>(if_nametoindex(source.c_str()));
  const auto target_index = static_cast<int32_t>(if_nametoindex(target.c_str()));
  // return bpf_redirect(target_index, 0);
  const std::array<bpf_insn, 4> instructions = {{
      {.code = BPF_ALU64 | BPF_MOV | BPF_K, .dst_reg = BPF_REG_1, .imm = target_index},
      {.code = BPF_ALU64 | BPF_MOV | BPF_K, .dst_reg = BPF_REG_2, .imm = 0},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect},
      {.code = BPF_JMP | BPF_EXIT},
  }};
  const os::FileDescriptor program(bpf_prog_load(
      BPF_PROG_TYPE_XDP, "relay", "", instructions.data(), instructions.size(), nullptr));
  RETURN_IF_ERROR(os::CheckSystemCall(program.Get(), "cannot load the relay program"));
  os::FileDescriptor attachment(bpf_link_create(program.Get(), source_index, BPF_XDP, nullptr));
  RETURN_IF_ERROR(
      os::CheckSystemCall(attachment.Get(), "cannot attach the relay program to {}", source));
  return attachment;
}

}  // namespace

absl::StatusOr<Wire> Wire::Open(const std::string& name, int queue_count, Ipv4Prefix local_prefix) {
  ASSIGN_OR_RETURN(xdp::Filter filter, xdp::Filter::CreateForDestinations());
  RETURN_IF_ERROR(filter.SetDestinations({local_prefix}));
  ASSIGN_OR_RETURN(xdp::Interface input,
                   xdp::Interface::Open(name, queue_count, std::move(filter)));
  Wire wire(std::move(input));
  ASSIGN_OR_RETURN(wire.relay_attachment_, AttachRelay(name + "-relay", name));
  for (int index = 0; index < queue_count; ++index) {
    ASSIGN_OR_RETURN(wire.outputs_.emplace_back(), xdp::Port::Open(name + "-out", index));
    wire.outputs_.back()->SetNextHop(kGatewayMacAddress);
  }
  return wire;
}

}  // namespace shardnat::bench
