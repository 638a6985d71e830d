#include "packet/fragmenter.h"

#include <array>

#include "packet/checksum.h"
#include "packet/options.h"

namespace shardnat::packet {
namespace {

// Calls `visit(Bytes)` for each option that belongs in every fragment (RFC 791 section 3.1).
void VisitCopiedOptions(Bytes packet, absl::FunctionRef<void(Bytes)> visit) {
  constexpr uint8_t kCopiedFlag = 0x80;
  const Bytes options =
      packet.first(ipv4::GetHeaderSize(packet.data())).subspan(ipv4::kMinHeaderSize);
  VisitOptions(options, [&](uint8_t type, size_t offset, size_t size) {
    if ((type & kCopiedFlag) != 0) visit(options.subspan(offset, size));
  });
}

// Replaces the options of `header` with the copied options of `packet`, and returns its new size.
size_t KeepCopiedOptions(Bytes packet, uint8_t* header) {
  const size_t header_size = GetLaterFragmentHeaderSize(packet);
  uint8_t* end = header + ipv4::kMinHeaderSize;
  VisitCopiedOptions(packet, [&](Bytes option) { end = std::ranges::copy(option, end).out; });
  std::fill(end, header + header_size, kEndOfOptions);
  header[0] = (header[0] & 0xf0) | header_size / 4;
  return header_size;
}

void AddMissingUdpChecksum(Bytes packet, uint8_t* first_transport_bytes) {
  const PacketView view = ParsePacket(packet);
  if (!view.IsUdpWithoutChecksum() || view.HasUdpTrailer()) return;
  Store16(first_transport_bytes + udp::kChecksumOffset,
          ToNonzeroChecksum(ComputeTransportChecksum(packet)));
}

}  // namespace

size_t GetLaterFragmentHeaderSize(Bytes packet) {
  size_t size = ipv4::kMinHeaderSize;
  VisitCopiedOptions(packet, [&](Bytes option) { size += option.size(); });
  return (size + 3) / 4 * 4;
}

void SplitIntoFragments(Bytes packet, size_t mtu, absl::FunctionRef<void(Bytes)> emit) {
  size_t header_size = ipv4::GetHeaderSize(packet.data());
  const Bytes data = packet.subspan(header_size);
  const uint16_t original_field = Load16(&packet[ipv4::kFragmentFieldOffset]);

  std::array<uint8_t, ipv4::kMaxPacketSize> fragment;
  std::copy_n(packet.begin(), header_size, fragment.begin());
  for (size_t offset = 0; offset < data.size();) {
    const size_t max_data_size =
        (std::max(mtu, ipv4::kMinMtu) - header_size) / ipv4::kFragmentUnit * ipv4::kFragmentUnit;
    const size_t data_size = std::min(max_data_size, data.size() - offset);
    uint16_t field = (original_field & ~ipv4::kFragmentOffsetMask) |
                     ((original_field + offset / ipv4::kFragmentUnit) & ipv4::kFragmentOffsetMask);
    if (offset + data_size < data.size()) field |= ipv4::kMoreFragments;
    Store16(&fragment[ipv4::kFragmentFieldOffset], field);
    Store16(&fragment[ipv4::kLengthOffset], header_size + data_size);
    StoreIpChecksum(fragment.data());
    std::copy_n(&data[offset], data_size, &fragment[header_size]);
    if (offset == 0) AddMissingUdpChecksum(packet, &fragment[header_size]);
    emit(Bytes(fragment.data(), header_size + data_size));
    if (offset == 0) header_size = KeepCopiedOptions(packet, fragment.data());
    offset += data_size;
  }
}

}  // namespace shardnat::packet
