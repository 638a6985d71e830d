#pragma once

// The keys and MACs of the datagrams in tunnel/format.h. BPF programs include this.

#include <algorithm>
#include <cstddef>

#include "packet/ip_header.h"
#include "tunnel/format.h"
#include "tunnel/shared_memory.h"
#include "tunnel/siphash.h"

namespace shardnat::tunnel {

// The independent keys that one cluster key yields. See tunnel/keys.h.
struct ClusterKey {
  MacKey attachment_key;  // Only derives the keys of attachments.
  MacKey slice_message_key;
  MacKey probe_key;
  KeyId id{};
  bool is_valid = false;

  bool operator==(const ClusterKey&) const = default;
};

// The key of all datagrams from and to one attachment.
inline MacKey DeriveAttachmentKey(const MacKey& attachment_key, const AttachmentId& attachment,
                                  Ipv4Address inside_address) {
  SipHash<MacKey> hash(attachment_key);
  hash.AddObject(attachment);
  return hash.Finish(inside_address.value, sizeof(attachment) + sizeof(inside_address));
}

// The headers of an ICMP error.
inline constexpr size_t kMaxAuthenticatedSize = 2 * packet::ipv4::kMaxHeaderSize +
                                                packet::icmp::kHeaderSize +
                                                packet::icmp::kMinQuotedTransportSize;

// How many bytes of the IPv4 packet at `ip_header` its MAC covers: the IP header and the fixed TCP
// or UDP header, or the ICMP header and the endpoints that it may quote. In a kOutbound datagram it
// ends before the TCP or UDP checksum, which a NIC may complete later. It is a multiple of 4.
inline size_t GetAuthenticatedSize(Type type, const uint8_t* ip_header) {
  using packet::Protocol;
  namespace ipv4 = packet::ipv4;
  const auto protocol = Protocol{ip_header[ipv4::kProtocolOffset]};
  size_t transport_size = kMaxAuthenticatedSize - ipv4::kMaxHeaderSize;
  if (protocol == Protocol::kTcp) transport_size = packet::tcp::kMinHeaderSize;
  if (protocol == Protocol::kUdp) transport_size = packet::udp::kHeaderSize;
  if (type == Type::kOutbound && (protocol == Protocol::kTcp || protocol == Protocol::kUdp))
    transport_size -= 4;
  const size_t total_size = Load16(ip_header + ipv4::kLengthOffset);
  return std::min(total_size, ipv4::GetHeaderSize(ip_header) + transport_size) & ~size_t{3};
}

// What ComputeRangeMac() and IsInRange() read: an IP header without options and a part of TCP's.
inline constexpr size_t kRangeHeadersSize =
    packet::ipv4::kMinHeaderSize + packet::tcp::kChecksumOffset;

// The MAC of a large TCP packet and of each of its segments. It is that of ComputePacketMac(), with
// zeros in the fields that differ between them.
inline Mac ComputeRangeMac(const MacKey& key, const Stamp& stamp, const uint8_t* ip_header) {
  namespace ipv4 = packet::ipv4;
  namespace tcp = packet::tcp;
  constexpr auto get_mask = [](size_t offset, uint64_t bits) { return ~(bits << offset % 8 * 8); };
  const auto load_word = [&](size_t index) {
    return LoadUnaligned<uint64_t>(ip_header + 8 * index);
  };
  SipHash<Mac> hash(key);
  hash.AddObject(stamp);
  hash.AddWord(load_word(0) & get_mask(ipv4::kLengthOffset, 0xffff) &
               get_mask(ipv4::kIdOffset, 0xffff));
  hash.AddWord(load_word(1) & get_mask(ipv4::kChecksumOffset, 0xffff));
  hash.AddWord(load_word(2));
  hash.AddWord(load_word(3) & get_mask(ipv4::kMinHeaderSize + tcp::kSequenceOffset, 0xffff'ffff));
  return hash.Finish(
      LoadUnaligned<uint32_t>(ip_header + 32) &
          get_mask(ipv4::kMinHeaderSize + tcp::kFlagsOffset, tcp::kFin | tcp::kPsh | tcp::kCwr),
      sizeof(stamp) + kRangeHeadersSize);
}

// Whether the segment at `ip_header` has a part of `range`, and a FIN only where the VM sent one.
inline bool IsInRange(const SequenceRange& range, const uint8_t* ip_header) {
  namespace tcp = packet::tcp;
  const uint8_t* tcp_header = ip_header + packet::ipv4::kMinHeaderSize;
  const int64_t payload_size =
      int64_t{Load16(ip_header + packet::ipv4::kLengthOffset)} -
      static_cast<int64_t>(packet::ipv4::kMinHeaderSize + tcp::GetHeaderSize(tcp_header));
  const uint32_t offset = Load32(tcp_header + tcp::kSequenceOffset) - range.first_sequence;
  const int64_t end_offset = offset + payload_size;
  const bool has_fin = (tcp_header[tcp::kFlagsOffset] & tcp::kFin) != 0;
  return payload_size > 0 && end_offset <= range.size &&
         has_fin == (range.has_fin && end_offset == range.size);
}

// The MAC of a kOutbound or kDelivery datagram without a range, whose packet starts at `ip_header`,
// has at least 20 bytes and ends before `end`. `key` covers the AttachmentId.
inline Mac ComputePacketMac(const MacKey& key, const Stamp& stamp, const uint8_t* ip_header,
                            const uint8_t* end) {
  const size_t size = HideValue(GetAuthenticatedSize(stamp.type, ip_header));
  SipHash<Mac> hash(key);
  hash.AddObject(stamp);
  // The BPF verifier needs the constant bound.
  size_t offset = 0;
#pragma GCC unroll 1
  for (; offset < kMaxAuthenticatedSize; offset += 8) {
    if (offset + 8 > size || ip_header + offset + 8 > end) break;
    hash.AddWord(LoadUnaligned<uint64_t>(ip_header + offset));
  }
  const bool has_tail = offset < size && ip_header + offset + 4 <= end;
  return hash.Finish(has_tail ? LoadUnaligned<uint32_t>(ip_header + offset) : 0,
                     sizeof(stamp) + size);
}

// Takes the untrusted header and packet of a kOutbound or kDelivery datagram, with the conditions
// of ComputePacketMac().
inline bool IsPacketAuthentic(const MacKey& key, const AttachedHeader& header,
                              const uint8_t* ip_header, const uint8_t* end) {
  const Stamp& stamp = header.stamp;
  if (!stamp.HasRange()) return header.mac == ComputePacketMac(key, stamp, ip_header, end);
  return ip_header + kRangeHeadersSize <= end &&
         header.mac == ComputeRangeMac(key, stamp, ip_header) &&
         IsInRange(stamp.GetRange(), ip_header);
}

// The MAC of a kHostMessage or kShardMessage datagram.
inline Mac ComputeMessageMac(const MacKey& key, const Stamp& stamp, Bytes message) {
  SipHash<Mac> hash(key);
  hash.AddObject(stamp);
  return hash.FinishWithBytes(message, sizeof(stamp));
}

inline Mac ComputeSliceMessageMac(const MacKey& key, const SliceMessageHeader& header,
                                  Bytes message) {
  const uint8_t* fields =
      reinterpret_cast<const uint8_t*>(&header) + offsetof(SliceMessageHeader, sender);
  SipHash<Mac> hash(key);
  hash.AddWord(ToNumber(header.hop.slice));
  hash.AddWord(LoadUnaligned<uint64_t>(fields));
  hash.AddWord(LoadUnaligned<uint64_t>(fields + sizeof(uint64_t)));
  return hash.FinishWithBytes(message, 3 * sizeof(uint64_t));
}

// `probe` points to the wire form of a Probe.
inline Mac ComputeProbeMac(const MacKey& key, const uint8_t* probe) {
  constexpr size_t kFirstOffset = offsetof(Probe, round);
  SipHash<Mac> hash(key);
  for (size_t offset = kFirstOffset; offset < sizeof(Probe); offset += sizeof(uint64_t)) {
    hash.AddWord(LoadUnaligned<uint64_t>(probe + offset));
  }
  return hash.Finish(0, sizeof(Probe) - kFirstOffset);
}

// Finishes the echo into which its sender has turned the wire form of a probe.
inline void SignAsEcho(const MacKey& key, uint8_t* probe) {
  probe[offsetof(HopHeader, type)] = probe[offsetof(Probe, type)] = ToNumber(Type::kEcho);
  StoreUnaligned(probe + offsetof(Probe, mac), ComputeProbeMac(key, probe));
}

}  // namespace shardnat::tunnel
