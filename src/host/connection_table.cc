#include "host/connection_table.h"

#include <algorithm>
#include <atomic>

#include "base/mix_bits.h"

namespace shardnat::host {
namespace {

constexpr size_t kWayCount = 8;
constexpr size_t kDefaultEntryCount = 4096;

ConnectionTable::Key MakeKey(const wire::Attachment& vm, Endpoint inside, Endpoint remote) {
  return {uint64_t{ToNumber(vm.vm)} << 32 | vm.move_counter,
          uint64_t{remote.address.value} << 32 | uint64_t{remote.port} << 16 | inside.port};
}

}  // namespace

ConnectionTable::ConnectionTable(std::span<Entry> entries)
    : own_entries_(entries.empty() ? kDefaultEntryCount : 0),
      entries_(entries.empty() ? std::span(own_entries_) : entries) {}

void ConnectionTable::TrackPacket(Time now, const wire::Attachment& vm,
                                  const packet::PacketView& packet, packet::Direction direction) {
  if (packet.kind != packet::PacketKind::kTcp) return;
  const bool is_outbound = direction == packet::Direction::kOutbound;
  const Key key = is_outbound ? MakeKey(vm, packet.flow_source, packet.flow_destination)
                              : MakeKey(vm, packet.flow_destination, packet.flow_source);
  Entry* entry = FindEntry(key);
  if (entry == nullptr && !is_outbound) return;
  Connection connection = entry == nullptr ? Connection() : entry->connection;
  is_outbound ? connection.TrackOutbound(now, packet) : connection.TrackInbound(now, packet);
  if (entry == nullptr) entry = &*std::ranges::min_element(GetSet(key), {}, &Entry::last_use_ns);

  entry->last_use_ns = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry->key = key;
  entry->connection = connection;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry->last_use_ns = now.time_since_epoch().count() | 1;
}

packet::ConnectionReport ConnectionTable::GetReport(const wire::Attachment& vm,
                                                    const packet::FlowKey& flow) const {
  const Entry* entry = FindEntry(MakeKey(vm, flow.inside, flow.remote));
  return entry == nullptr ? packet::ConnectionReport() : entry->connection.GetReport();
}

std::span<ConnectionTable::Entry> ConnectionTable::GetSet(const Key& key) const {
  const uint64_t hash = MixBits(MixBits(key.vm_and_move_counter) ^ key.remote_address_and_ports);
  return entries_.subspan(hash % (entries_.size() / kWayCount) * kWayCount, kWayCount);
}

ConnectionTable::Entry* ConnectionTable::FindEntry(const Key& key) const {
  for (Entry& entry : GetSet(key)) {
    if (entry.last_use_ns != 0 && entry.key == key) return &entry;
  }
  return nullptr;
}

}  // namespace shardnat::host
