#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "packet/checksum.h"

namespace shardnat::fuzz {

// Splits a fuzzer's input into values. Past the end, numbers are 0 and byte strings are empty.
class FuzzInput {
 public:
  explicit FuzzInput(Bytes bytes) : bytes_(bytes) {}

  bool IsEmpty() const { return bytes_.empty(); }

  template <typename Number>
  Number TakeNumber() {
    uint64_t number = 0;
    for (const uint8_t byte : TakeSpan(sizeof(Number))) number = number << 8 | byte;
    return static_cast<Number>(number);
  }
  // Takes a length and then a copy of the bytes, so that ASan detects an access past their end.
  std::vector<uint8_t> TakeBytes() {
    const Bytes bytes = TakeSpan(TakeNumber<uint16_t>());
    return {bytes.begin(), bytes.end()};
  }
  // Like TakeBytes(), but corrects the checksums that ParsePacket() verifies.
  std::vector<uint8_t> TakePacket() {
    std::vector<uint8_t> bytes = TakeBytes();
    const MutableBytes transport = RepairIpChecksum(bytes);
    if (transport.size() >= packet::icmp::kHeaderSize &&
        packet::Protocol{bytes[packet::ipv4::kProtocolOffset]} == packet::Protocol::kIcmp) {
      RepairIpChecksum(transport.subspan(packet::icmp::kHeaderSize));
      packet::StoreTransportChecksum(bytes);
    }
    return bytes;
  }

 private:
  Bytes TakeSpan(size_t size) {
    const Bytes taken = bytes_.first(std::min(size, bytes_.size()));
    bytes_ = bytes_.subspan(taken.size());
    return taken;
  }
  // Returns the bytes after the header, which are empty if it is incomplete.
  static MutableBytes RepairIpChecksum(MutableBytes bytes) {
    const size_t header_size = bytes.empty() ? 0 : packet::ipv4::GetHeaderSize(bytes.data());
    if (header_size < packet::ipv4::kMinHeaderSize || header_size > bytes.size()) return {};
    packet::StoreIpChecksum(bytes.data());
    return bytes.subspan(header_size);
  }

  Bytes bytes_;
};

}  // namespace shardnat::fuzz
