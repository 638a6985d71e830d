#pragma once

// Which of a VM's Ethernet frames the gateway takes, answers, or leaves to the host's own switch.
// Whatever no rule names is dropped, so a VM reaches only what its operator has listed.

#include <array>
#include <cstdint>

#include "base/address_types.h"
#include "base/bytes.h"
#include "packet/flow_types.h"
#include "packet/headers.h"

namespace shardnat::host {

// Both are the same on every host, so a VM's route and ARP entry stay valid when it moves.
inline constexpr uint32_t kGatewayAddress = 0xa9fe'0001;  // 169.254.0.1
// 02:00:a9:fe:00:01. The first byte of such a number is the lowest.
inline constexpr uint64_t kGatewayMacAddress = 0x0100'fea9'0002;

inline constexpr uint32_t kMaxLocalPrefixCount = 16;

// Zero bytes are those of a TUN device, whose frames are all for the gateway.
struct FrameRules {
  // A prefix other than 0.0.0.0/0 as one word, which the agent replaces atomically.
  static constexpr uint64_t EncodePrefix(Ipv4Prefix prefix) {
    return prefix.GetAddressCount() << 32 | prefix.base.value;
  }

  bool IsLocal(uint32_t address) const {
    for (const uint64_t prefix : local_prefixes) {
      if (prefix == 0) return false;
      if (address - static_cast<uint32_t>(prefix) < prefix >> 32) return true;
    }
    return false;
  }

  std::array<uint64_t, kMaxLocalPrefixCount> local_prefixes;  // The first 0 ends them.
  Ipv4Address vm_address;
  bool is_tap;
  // The switch floods a reply to the gateway, and so learns a moved VM's port. It needs no more.
  bool is_announced;
  // Only the first reply to a request counts, because a guest answers on each of its devices.
  bool awaits_arp_reply;
};

// The start of a frame, padded with zeros.
class alignas(8) FrameHead {
 public:
  // That of an ARP message, and of the headers of a UDP datagram.
  static constexpr uint32_t kSize = 42;
  enum class Class : uint8_t {
    kForGateway,
    kForSwitch,
    kSwitchBroadcast,  // For the switch, as a broadcast, which no router forwards.
    kGatewayArpRequest,
    kGatewayArpReply,  // It only shows the VM's MAC address.
    kUnsupported,
  };

  Class Classify(const FrameRules& rules) const {
    if (IsIpv4()) {
      if (!rules.is_tap) return Class::kForGateway;
      if (rules.IsLocal(GetDestination())) return Class::kForSwitch;
      return IsDhcpRequest() ? Class::kSwitchBroadcast : Class::kForGateway;
    }
    if (!rules.is_tap) return Class::kUnsupported;
    // A hypervisor announces a migrated VM to the switch with RARP.
    if (GetType() == kRarpType && rules.local_prefixes[0] != 0) return Class::kForSwitch;
    if (!IsArp()) return Class::kUnsupported;
    const uint32_t target = Load32(&bytes_[kArpTargetOffset + kMacSize]);
    const uint16_t operation = Load16(&bytes_[kArpOperationOffset]);
    if (target == kGatewayAddress) {
      if (operation == kArpRequest) return Class::kGatewayArpRequest;
      // A reply may be for the host's DHCP server, if that has the gateway's address.
      return rules.is_announced && IsForGatewayMac() ? Class::kGatewayArpReply : Class::kForSwitch;
    }
    // A DHCP server with any address must resolve the VM's, and a probe's sender has no address.
    const uint32_t sender = Load32(&bytes_[kArpSenderOffset + kMacSize]);
    const bool is_own_reply = operation == kArpReply && (sender == rules.vm_address.value ||
                                                         (target == 0 && rules.IsLocal(sender)));
    return is_own_reply || rules.IsLocal(target) ? Class::kForSwitch : Class::kUnsupported;
  }

  // Whether the source MAC address is that of `vm_address`. A container may have another.
  bool IsFrom(Ipv4Address vm_address) const {
    if (IsIpv4())
      return Load32(&bytes_[kIpOffset + packet::ipv4::kSourceOffset]) == vm_address.value;
    return IsArp() && Load32(&bytes_[kArpSenderOffset + kMacSize]) == vm_address.value;
  }
  uint64_t GetSourceMac() const { return LoadMac(kMacSize); }
  bool IsForGatewayMac() const { return LoadMac(0) == kGatewayMacAddress; }

  bool IsArpReplyToGateway() const {
    return IsArp() && Load16(&bytes_[kArpOperationOffset]) == kArpReply && IsForGatewayMac();
  }

  void SetBroadcastDestination() { StoreMac(0, kMacMask); }
  // Requires Class::kGatewayArpRequest.
  void ConvertToArpReply() {
    WriteArp(kArpReply, GetSourceMac(), Load32(&bytes_[kArpSenderOffset + kMacSize]));
  }
  void WriteArpRequest(Ipv4Address target, uint64_t destination_mac = kMacMask) {
    WriteArp(kArpRequest, destination_mac, target.value);
  }

  uint8_t* data() { return bytes_.data(); }

 private:
  static constexpr uint32_t kMacSize = 6;
  static constexpr uint64_t kMacMask = 0xffff'ffff'ffff;
  static constexpr uint32_t kTypeOffset = 12;
  static constexpr uint16_t kIpv4Type = 0x0800;
  static constexpr uint16_t kRarpType = 0x8035;
  static constexpr uint32_t kIpOffset = 14;
  // The frame's type, and the types and sizes of Ethernet's and IPv4's addresses.
  static constexpr uint64_t kArpFormat = 0x0806'0001'0800'0604;
  static constexpr uint32_t kArpOperationOffset = 20;
  static constexpr uint32_t kArpSenderOffset = 22;  // Each of the two is a MAC and an IP address.
  static constexpr uint32_t kArpTargetOffset = 32;
  static constexpr uint16_t kArpRequest = 1;
  static constexpr uint16_t kArpReply = 2;

  uint16_t GetType() const { return Load16(&bytes_[kTypeOffset]); }
  bool IsIpv4() const { return GetType() == kIpv4Type; }
  bool IsArp() const { return Load64(&bytes_[kTypeOffset]) == kArpFormat; }
  uint32_t GetDestination() const {
    return Load32(&bytes_[kIpOffset + packet::ipv4::kDestinationOffset]);
  }

  // One for any other address could reach a service on the host's underlay address.
  bool IsDhcpRequest() const {
    namespace ipv4 = packet::ipv4;
    constexpr uint32_t kPorts = 68 << 16 | 67;
    const uint8_t* header = &bytes_[kIpOffset];
    return (GetDestination() == UINT32_MAX || GetDestination() == kGatewayAddress) &&
           header[0] == ipv4::kVersionWithoutOptions &&
           header[ipv4::kProtocolOffset] == static_cast<uint8_t>(packet::Protocol::kUdp) &&
           (Load16(header + ipv4::kFragmentFieldOffset) & ~ipv4::kDontFragment) == 0 &&
           Load32(header + ipv4::kMinHeaderSize) == kPorts;
  }

  uint64_t LoadMac(uint32_t offset) const {
    return le64toh(LoadUnaligned<uint64_t>(&bytes_[offset])) & kMacMask;
  }
  void StoreMac(uint32_t offset, uint64_t mac) {
    StoreUnaligned<uint32_t>(&bytes_[offset], htole32(mac));
    StoreUnaligned<uint16_t>(&bytes_[offset + sizeof(uint32_t)], htole16(mac >> 32));
  }

  void WriteArp(uint16_t operation, uint64_t target_mac, uint32_t target_address) {
    StoreMac(0, target_mac);
    StoreMac(kMacSize, kGatewayMacAddress);
    Store64(&bytes_[kTypeOffset], kArpFormat);
    Store16(&bytes_[kArpOperationOffset], operation);
    StoreMac(kArpSenderOffset, kGatewayMacAddress);
    Store32(&bytes_[kArpSenderOffset + kMacSize], kGatewayAddress);
    StoreMac(kArpTargetOffset, target_mac);
    Store32(&bytes_[kArpTargetOffset + kMacSize], target_address);
  }

  std::array<uint8_t, kSize> bytes_{};
};

}  // namespace shardnat::host
