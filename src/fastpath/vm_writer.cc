#include "fastpath/vm_writer.h"

#include <atomic>
#include <utility>

#include "base/check.h"

namespace shardnat::fastpath {

VmWriter::VmWriter(const TableSet& tables, uint32_t worker_index, Locator locate_vm)
    : VmRegistry(IndexPool::GetFirstIndex(tables.GetTable<VmEntry>().size(), worker_index,
                                          tables.settings().worker_count)),
      tables_(tables),
      entries_(tables.GetTable<VmEntry>()),
      indexes_(entries_.size(), worker_index, tables.settings().worker_count),
      locate_vm_(std::move(locate_vm)) {}

std::optional<uint32_t> VmWriter::TakeIndex(VmId vm) {
  const std::optional<uint32_t> index = indexes_.PeekIndex();
  if (!index || !tables_.ProvideEntry<VmEntry>(*index)) return std::nullopt;
  indexes_.TakeIndex();
  WriteLocation(vm, *index);
  return index;
}

void VmWriter::RefreshVm(VmId vm) {
  if (const std::optional<uint32_t> index = FindIndex(vm)) WriteLocation(vm, *index);
}

void VmWriter::RefreshAllVms() {
  for (const auto& [vm, index] : indexes()) WriteLocation(vm, index);
}

void VmWriter::SetRelay(Endpoint host, std::optional<Endpoint> relay) {
  relay_scan_count_ = 2;  // The current scan may have passed some of the host's VMs.
  if (relay) {
    relays_[host] = *relay;
  } else {
    relays_.erase(host);
  }
}

void VmWriter::ScanEntries(Time now,
                           absl::FunctionRef<void(const tunnel::AttachmentId&)> handle_delivery,
                           Duration period) {
  constexpr size_t kPrefetchDistance = 8;
  const std::span<VmEntry> entries = indexes_.GetUsedEntries(entries_);
  period = relay_scan_count_ > 0 ? kScanPeriod : std::max(period, kScanPeriod);
  const Duration elapsed = std::min(now - scan_start_time_, period);
  for (const size_t end = std::ssize(entries) * elapsed / period; scan_index_ < end;) {
    PrefetchRange(&entries[std::min(scan_index_ + kPrefetchDistance, end - 1)].has_delivery, 1);
    VmEntry& entry = entries[scan_index_++];
    if (relay_scan_count_ > 0) WriteRelay(entry);
    if (!tunnel::LoadShared(entry.has_delivery)) continue;
    tunnel::StoreShared(entry.has_delivery, false);
    handle_delivery(entry.location.GetWritten().attachment);
  }
  if (elapsed < period) return;
  scan_index_ = 0;
  relay_scan_count_ -= relay_scan_count_ > 0;
  scan_start_time_ = now;
}

std::vector<VmUsage> VmWriter::TakeUsage(std::optional<size_t>& cursor) {
  constexpr size_t kEntriesPerCall = 512;
  const std::span<VmEntry> entries = indexes_.GetUsedEntries(entries_);
  const size_t end = std::min(cursor.value() + kEntriesPerCall, entries.size());
  for (size_t index = *cursor; index < end; ++index) TakeTraffic(entries[index]);
  cursor = end < entries.size() ? std::optional(end) : std::nullopt;
  return std::exchange(taken_usage_, {});
}

void VmWriter::TakeTraffic(VmEntry& entry) {
  TrafficCounters sum;
  bool has_traffic = false;
  for (TrafficCounters& stripe : entry.traffic) {
    for (const auto field : {&TrafficCounters::outbound_bytes, &TrafficCounters::outbound_packets,
                             &TrafficCounters::inbound_bytes, &TrafficCounters::inbound_packets,
                             &TrafficCounters::copied_bytes}) {
      if (tunnel::LoadShared(stripe.*field) == 0) continue;
      sum.*field += std::atomic_ref(stripe.*field).exchange(0);
      has_traffic = true;
    }
  }
  // Without a location, nothing is delivered and no packet is accepted.
  const VmLocation& location = entry.location.GetWritten();
  if (has_traffic && location.is_known) taken_usage_.push_back({location.attachment, sum});
}

void VmWriter::WriteRelay(VmEntry& entry) const {
  const auto found = relays_.empty()
                         ? relays_.end()
                         : relays_.find(entry.location.GetWritten().attachment.GetHostEndpoint());
  const uint64_t relay = found != relays_.end() ? PackEndpoint(found->second) : 0;
  if (entry.relay != relay) tunnel::StoreShared(entry.relay, relay);
}

void VmWriter::WriteLocation(VmId vm, uint32_t index) {
  VmLocation location = locate_vm_(vm);
  SHARDNAT_CHECK(!location.is_known || location.attachment.vm == vm);
  location.attachment.vm = vm;
  // A write would make the fast path forget the attachment's latest send time.
  if (location != entries_[index].location.GetWritten()) {
    TakeTraffic(entries_[index]);
    entries_[index].location.Write(location);
  }
  WriteRelay(entries_[index]);
}

}  // namespace shardnat::fastpath
