#include "xdp/program.h"

#include <linux/if_ether.h>
#include <netinet/in.h>

#include "packet/headers.h"
#include "xdp/port.h"

namespace shardnat::xdp {
namespace {

namespace ipv4 = packet::ipv4;

// Registers 6 to 9 survive helper calls.
constexpr uint8_t kValue = BPF_REG_0;
constexpr uint8_t kQueueIndex = BPF_REG_6;
constexpr uint8_t kFrame = BPF_REG_7;
constexpr uint8_t kFrameEnd = BPF_REG_8;
constexpr uint8_t kStack = BPF_REG_10;

// Builds a chain of requirements. A packet that fails one goes to the kernel.
class ProgramBuilder {
 public:
  // Requires IPv4, and room for IP and UDP headers but at most kMaxPacketSize bytes.
  ProgramBuilder() {
    LoadMemory(BPF_W, kQueueIndex, BPF_REG_1, offsetof(xdp_md, rx_queue_index));
    LoadMemory(BPF_W, kFrame, BPF_REG_1, offsetof(xdp_md, data));
    LoadMemory(BPF_W, kFrameEnd, BPF_REG_1, offsetof(xdp_md, data_end));
    SetToSum(kValue, kFrame, ETH_HLEN + ipv4::kMinHeaderSize + packet::udp::kHeaderSize);
    PassIfRegister(BPF_JGT, kFrameEnd);
    SetToSum(kValue, kFrame, ETH_HLEN + kMaxPacketSize);
    PassIfRegister(BPF_JLT, kFrameEnd);
    LoadMemory(BPF_H, kValue, kFrame, offsetof(ethhdr, h_proto));
    PassIfConstant(BPF_JMP32 | BPF_JNE, htons(ETH_P_IP));
  }

  // Loads the field at `offset` of the IP packet into kValue, in network byte order.
  void LoadField(uint8_t size, size_t offset) {
    LoadMemory(size, kValue, kFrame, ETH_HLEN + offset);
  }

  void RequireField(uint8_t size, size_t offset, uint32_t expected) {
    LoadField(size, offset);
    PassIfConstant(BPF_JMP32 | BPF_JNE, expected);
  }

  // These two compare kValue with their operand.
  void PassIfConstant(uint8_t jump_code, uint32_t constant) {
    pass_jumps_.push_back(instructions_.size());
    AddInstruction(jump_code | BPF_K, kValue, 0, 0, constant);
  }
  void PassIfRegister(uint8_t comparison, uint8_t operand) {
    pass_jumps_.push_back(instructions_.size());
    AddInstruction(BPF_JMP | comparison | BPF_X, kValue, operand, 0, 0);
  }

  void ApplyOperation(uint8_t operation, uint8_t target, int32_t constant) {
    AddInstruction(BPF_ALU64 | operation | BPF_K, target, 0, 0, constant);
  }
  void SetToSum(uint8_t target, uint8_t source, int32_t constant) {
    AddInstruction(BPF_ALU64 | BPF_MOV | BPF_X, target, source, 0, 0);
    ApplyOperation(BPF_ADD, target, constant);
  }

  // Calls `helper` with `map` as its first argument. The result is in kValue.
  void CallMapHelper(bpf_func_id helper, int map) {
    // A 64-bit load takes two instruction slots. Its class, BPF_LD, is 0.
    AddInstruction(BPF_DW | BPF_IMM, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map);
    AddInstruction(0, 0, 0, 0, 0);
    AddInstruction(BPF_JMP | BPF_CALL, 0, 0, 0, helper);
  }

  void AddInstruction(uint8_t code, uint8_t target, uint8_t source, int16_t offset,
                      int32_t constant) {
    instructions_.push_back({code, target, source, offset, constant});
  }

  // Redirects the packets that met every requirement.
  std::vector<bpf_insn> FinishProgram(int socket_map) {
    SetToSum(BPF_REG_2, kQueueIndex, 0);
    ApplyOperation(BPF_MOV, BPF_REG_3, XDP_PASS);  // The verdict for a queue without a socket.
    CallMapHelper(BPF_FUNC_redirect_map, socket_map);
    AddInstruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    for (const size_t index : pass_jumps_) {
      instructions_[index].off = static_cast<int16_t>(instructions_.size() - index - 1);
    }
    ApplyOperation(BPF_MOV, kValue, XDP_PASS);
    AddInstruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    return instructions_;
  }

 private:
  void LoadMemory(uint8_t size, uint8_t target, uint8_t base, int16_t offset) {
    AddInstruction(BPF_LDX | BPF_MEM | size, target, base, offset, 0);
  }

  std::vector<bpf_insn> instructions_;
  std::vector<size_t> pass_jumps_;
};

}  // namespace

std::vector<bpf_insn> BuildUdpPortProgram(Endpoint first_endpoint, int port_stride,
                                          int socket_map) {
  ProgramBuilder builder;
  builder.RequireField(BPF_B, 0, ipv4::kVersionWithoutOptions);
  builder.RequireField(BPF_B, ipv4::kProtocolOffset, IPPROTO_UDP);
  builder.RequireField(BPF_W, ipv4::kDestinationOffset, htonl(first_endpoint.address.value));
  builder.LoadField(BPF_H, ipv4::kFragmentFieldOffset);
  builder.PassIfConstant(BPF_JMP32 | BPF_JSET,
                         htons(ipv4::kMoreFragments | ipv4::kFragmentOffsetMask));

  builder.SetToSum(BPF_REG_1, kQueueIndex, 0);
  builder.ApplyOperation(BPF_MUL, BPF_REG_1, port_stride);
  builder.ApplyOperation(BPF_ADD, BPF_REG_1, first_endpoint.port);
  builder.LoadField(BPF_H, ipv4::kMinHeaderSize + packet::kDestinationPortOffset);
  builder.AddInstruction(BPF_ALU | BPF_END | BPF_FROM_BE, kValue, 0, 0, 16);
  builder.PassIfRegister(BPF_JNE, BPF_REG_1);
  return builder.FinishProgram(socket_map);
}

std::vector<bpf_insn> BuildDestinationProgram(int destination_map, int socket_map) {
  constexpr int16_t kKeyOffset = -int16_t{sizeof(DestinationKey)};
  constexpr int16_t kAddressOffset = kKeyOffset + int16_t{offsetof(DestinationKey, address)};
  ProgramBuilder builder;
  builder.LoadField(BPF_W, ipv4::kDestinationOffset);
  builder.AddInstruction(BPF_ST | BPF_MEM | BPF_W, kStack, 0, kKeyOffset, 32);
  builder.AddInstruction(BPF_STX | BPF_MEM | BPF_W, kStack, kValue, kAddressOffset, 0);
  builder.SetToSum(BPF_REG_2, kStack, kKeyOffset);
  builder.CallMapHelper(BPF_FUNC_map_lookup_elem, destination_map);
  builder.PassIfConstant(BPF_JMP | BPF_JEQ, 0);
  return builder.FinishProgram(socket_map);
}

}  // namespace shardnat::xdp
