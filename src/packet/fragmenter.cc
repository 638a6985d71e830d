#include "packet/fragmenter.h"

#include <array>

#include "packet/checksum.h"
#include "packet/options.h"

namespace shardnat::packet {
namespace {

// Overwrites the options that belong only in the first fragment (RFC 791 section 3.1).
void EraseUncopiedOptions(MutableBytes options) {
  constexpr uint8_t kCopiedFlag = 0x80;
  VisitOptions(options, [&](uint8_t type, size_t offset, size_t size) {
    if ((type & kCopiedFlag) == 0) std::fill_n(&options[offset], size, kNoOperationOption);
  });
}

void AddMissingUdpChecksum(Bytes packet, uint8_t* first_transport_bytes) {
  const PacketView view = ParsePacket(packet);
  if (!view.IsUdpWithoutChecksum() || view.HasUdpTrailer()) return;
  Store16(first_transport_bytes + udp::kChecksumOffset,
          ToNonzeroChecksum(ComputeTransportChecksum(packet)));
}

}  // namespace

void SplitIntoFragments(Bytes packet, size_t mtu, absl::FunctionRef<void(Bytes)> emit) {
  const size_t header_size = ipv4::GetHeaderSize(packet.data());
  const Bytes data = packet.subspan(header_size);
  const size_t max_data_size =
      (std::max(mtu, ipv4::kMinMtu) - header_size) / ipv4::kFragmentUnit * ipv4::kFragmentUnit;
  const uint16_t original_field = Load16(&packet[ipv4::kFragmentFieldOffset]);

  std::array<uint8_t, ipv4::kMaxPacketSize> fragment;
  std::copy_n(packet.begin(), header_size, fragment.begin());
  for (size_t offset = 0; offset < data.size(); offset += max_data_size) {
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
    EraseUncopiedOptions(MutableBytes(fragment).first(header_size).subspan(ipv4::kMinHeaderSize));
  }
}

}  // namespace shardnat::packet
