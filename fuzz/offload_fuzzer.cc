// Segments packets with arbitrary offloads, as a VM can send them, and coalesces the segments.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "packet/coalescer.h"
#include "packet/segmenter.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::fuzz {
namespace {

using packet::Offload;

size_t GetTcpPayloadSize(Bytes bytes) {
  const packet::PacketView view = packet::ParsePacket(bytes);
  return view.kind == packet::PacketKind::kTcp ? view.GetPayload().size() : 0;
}

void RunInput(FuzzInput input) {
  static packet::Segmenter segmenter;
  segmenter.Clear();
  while (!input.IsEmpty() && segmenter.HasRoom()) {
    const Offload offload{.kind = static_cast<Offload::Kind>(input.TakeNumber<uint8_t>() % 3),
                          .segment_size = input.TakeNumber<uint8_t>(),
                          .needs_checksum = input.TakeNumber<bool>(),
                          .checksum_start = input.TakeNumber<uint16_t>(),
                          .checksum_offset = input.TakeNumber<uint16_t>()};
    if (segmenter.AddPacket(input.TakePacket(), offload) && offload.kind != Offload::Kind::kNone) {
      SHARDNAT_CHECK(packet::HasValidChecksums(segmenter.GetPackets().back()));
    }
  }
  size_t held_size = 0;
  const auto write = [&](Bytes bytes, const Offload&) { held_size -= GetTcpPayloadSize(bytes); };
  packet::Coalescer coalescer;
  for (const Bytes bytes : segmenter.GetPackets()) {
    held_size += GetTcpPayloadSize(bytes);
    coalescer.AddPacket(bytes, write);
  }
  coalescer.Flush(write);
  SHARDNAT_CHECK(held_size == 0);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
