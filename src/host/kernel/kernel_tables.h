#pragma once

// What a host's agent shares with its BPF programs beside datapath/tables.h. BPF programs
// include this.
//
// VmDeviceEntry, DeviceBinding and UnderlayEntry outlast a change of kTableVersion, so that an
// upgrade forgets no VM's MAC address and understands the old XDP program's markers. Their layouts
// must not change.

#include <array>
#include <cstdint>

#include "host/datapath/inbound_path.h"
#include "host/datapath/vm_frame_rules.h"

namespace shardnat::host {

// The Ethernet device of the VM in one VmSlot.
struct alignas(8) VmDeviceEntry {
  VmId vm;
  uint32_t interface_index;  // 0 without a device.
  uint64_t mac_address;      // The VM's, from its frames. Its first byte is the lowest.
  FrameRules rules;
};

// Belongs to the VmDeviceEntry of the same VmSlot.
struct DeviceBinding {
  // Changes with the entry's VM or device, while its `interface_index` is 0.
  uint64_t serial;
  // The name under which the VM was attached, padded with zeros. The device may have another now.
  std::array<char, 16> device_name;
};

// The Ethernet header of a packet for a VM, as one of 16 bytes.
inline void WriteVmEthernetHeader(const VmDeviceEntry& device, uint8_t* header) {
  StoreUnaligned(header, tunnel::LoadShared(device.mac_address) | kGatewayMacAddress << 48);
  StoreUnaligned(header + 8, kGatewayMacAddress >> 16 | uint64_t{__builtin_bswap16(0x0800)} << 32);
}

struct UnderlayEntry {
  // Starts the Ethernet header of a packet that XDP has verified. Nothing outside this machine
  // sees it, so no frame from the underlay has it.
  uint64_t marker_secret;
  // By which the datagrams for each router leave. The BGP fabric has the id 0.
  std::array<uint32_t, kMaxRouterCount> interface_indexes;
};

// The MAC addresses of such a packet. GRO merges only packets whose markers are equal.
// The TC program that reads it may have other tables, and the slot may have changed its VM since.
struct __attribute__((packed)) DeliveryMarker {
  static constexpr uint16_t kCopyFlag = 1;
  static constexpr uint16_t EncodeSerial(uint64_t serial) { return serial << 1; }

  uint64_t secret;
  uint16_t vm_slot;
  uint16_t serial_and_copy_flag;  // The serial is that of the slot's DeviceBinding.
};

// The copies for a failed router are records in a ring of chunks. A position counts all bytes ever
// reserved. A record lies in the chunk in which it starts.
struct CopyRing {
  uint64_t end_position;
  alignas(64) uint64_t tag_secret;
  uint64_t chunk_count;
};
struct CopyRecord {
  static constexpr uint64_t kAlignment = 64;
  static constexpr uint64_t GetSize(uint64_t packet_size) {
    return (sizeof(CopyRecord) + packet_size + kAlignment - 1) / kAlignment * kAlignment;
  }

  uint64_t tag;  // Its position XOR `tag_secret`, which no VM can forge. It is written last.
  uint64_t send_time_ns;
  uint16_t packet_size;
  uint16_t segment_size;  // See PacketHead.
  uint8_t router_id;
  alignas(8) tunnel::AttachedHeader header;  // The packet follows. Its checksum may be partial.
};
struct CopyChunk {
  static constexpr uint64_t kSize = 1 << 20;

  alignas(64) std::array<uint8_t, kSize + CopyRecord::GetSize(1 << 16)> bytes;
};

// The agent's queue holds QueuedEvents, each followed by its packet.
inline constexpr uint32_t kAgentQueueSize = 16 << 20;

// The part of that queue that the VM in one VmSlot uses. Both counts only grow. An event states
// where it ends, so the next one repairs the count of an agent that was killed or of a lost event.
struct QueueShare {
  // A small event takes the agent about as long as one of this size.
  static constexpr uint64_t kMinCharge = 1024;

  uint64_t queued_byte_count;
  uint64_t read_byte_count;  // Only the agent writes it.
};
struct QueuedEvent {
  uint64_t end_byte_count;  // The share's `queued_byte_count` with this event.
  VmSlot vm_slot;
  AgentEvent event;
};

// One CPU's working memory. The one after the last CPU's has the agent's FlowCommand.
struct alignas(64) CpuState {
  PacketState packet;
  FrameHead frame_head;  // The stack allows no unaligned access.
  alignas(8) std::array<uint8_t, 128> outer_headers;
  QueuedEvent queued_event;  // These two are adjacent.
  MessageBuffer buffer;
};
static_assert(offsetof(CpuState, buffer) == offsetof(CpuState, queued_event) + sizeof(QueuedEvent));
static_assert(offsetof(PacketState, head) ==
              offsetof(PacketState, header) + sizeof(tunnel::AttachedHeader));

// The TUN device with the index i exchanges its packets with the veth device i ^ kTunPeerFlag.
inline constexpr uint32_t kTunPeerFlag = 1 << 30;

}  // namespace shardnat::host
