#include "host/kernel/copy_ring_reader.h"

#include <algorithm>

#include "packet/packet_view.h"

namespace shardnat::host {
namespace {

constexpr Duration kCheckpointInterval = 1ms;
constexpr size_t kMaxCheckpointCount = 4096;

}  // namespace

void CompleteChecksum(MutableBytes packet) {
  const packet::PacketView view = packet::ParsePacket(packet);
  if (view.kind != packet::PacketKind::kTcp && view.kind != packet::PacketKind::kUdp) return;
  // A complete checksum that happens to equal this sum is computed again, with the same result.
  const Bytes transport = view.GetTransportBytes();
  if (Load16(&transport[GetChecksumOffset(view.flow_protocol)]) ==
      packet::SumPseudoHeader(packet.data(), transport.size())) {
    packet::StoreTransportChecksum(packet.first(view.bytes.size()));
  }
}

void CopyRingReader::VisitCopies(RouterId router, std::optional<tunnel::Round> round,
                                 Time start_time, Visitor visit) {
  uint64_t position = 0;
  for (const auto& [time, end_position] : checkpoints_) {
    if (time < start_time) position = end_position;
  }
  overflow_count_ += position < GetOldestPosition();
  tunnel::Buffer packet;
  tunnel::Buffer datagram;
  for (const uint64_t end = tunnel::LoadShared(ring_.end_position); position < end;) {
    position = std::max(position, GetOldestPosition());
    const auto& stored = reinterpret_cast<const CopyRecord&>(
        chunks_[position / CopyChunk::kSize % chunks_.size()].bytes[position % CopyChunk::kSize]);
    if (tunnel::LoadShared(stored.tag) != (position ^ ring_.tag_secret)) {
      position += CopyRecord::kAlignment;
      continue;
    }
    const CopyRecord record = stored;
    const uint64_t record_position =
        std::exchange(position, position + CopyRecord::GetSize(record.packet_size));
    if (record.router_id != ToNumber(router) || !IsOfRound(record.header.hop, round)) continue;
    const auto* bytes = reinterpret_cast<const uint8_t*>(&stored + 1);
    packet.assign(bytes, bytes + record.packet_size);
    tunnel::PreventReordering();
    // A VM that shares its buffers with the host may have changed the packet after its checks.
    if (record_position < GetOldestPosition() ||
        (record.segment_size != 0 &&
         packet::ParsePacket(packet).kind != packet::PacketKind::kTcp)) {
      continue;
    }
    if (record.segment_size == 0) CompleteChecksum(packet);
    ForEachSegment(packet, record.segment_size, [&](Bytes segment) {
      datagram.resize(sizeof(record.header));
      StoreUnaligned(datagram.data(), record.header);
      datagram.insert(datagram.end(), segment.begin(), segment.end());
      visit(Time(Duration(record.send_time_ns)), datagram);
    });
  }
}

void CopyRingReader::DiscardCopiesBefore(RouterId /*router*/, Time /*send_time*/) {
  const uint64_t position = tunnel::LoadShared(ring_.end_position);
  if (!checkpoints_.empty() && checkpoints_.back().second == position) return;
  const Time now = read_clock_();
  if (!checkpoints_.empty() && now < checkpoints_.back().first + kCheckpointInterval) return;
  if (checkpoints_.size() == kMaxCheckpointCount) checkpoints_.pop_front();
  checkpoints_.emplace_back(now, position);
}

uint64_t CopyRingReader::GetOldestPosition() const {
  // A record's end can lie beyond its chunk, where only a record of the same chunk overwrites it.
  const uint64_t size = chunks_.size() * CopyChunk::kSize;
  return std::max(tunnel::LoadShared(ring_.end_position), size) - size;
}

}  // namespace shardnat::host
