#pragma once

#include <functional>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "fastpath/index_pool.h"
#include "fastpath/table_set.h"

namespace shardnat::fastpath {

struct VmUsage {
  tunnel::AttachmentId attachment;
  TrafficCounters traffic;
};

// Keeps a VmEntry for each VM that has a session on one worker.
class VmWriter final : public nat::VmRegistry {
 public:
  // Returns a location that is not `is_known` if the worker has no attachment of the VM.
  using Locator = std::function<VmLocation(VmId)>;

  VmWriter(const TableSet& tables, uint32_t worker_index, Locator locate_vm);

  // These ask the locator again: after a move or a detach, and after a change of keys.
  void RefreshVm(VmId vm);
  void RefreshAllVms();

  // Takes effect for each VM of `host` when ScanEntries() reaches it. See VmEntry::relay.
  void SetRelay(Endpoint host, std::optional<Endpoint> relay);
  // Visits a part of the entries, so that each is visited once in kScanPeriod, or in a longer
  // `period` unless a relay has changed. Calls `handle_delivery` for each VM to which the fast path
  // has delivered since its previous visit.
  static constexpr Duration kScanPeriod = 100ms;
  void ScanEntries(Time now, absl::FunctionRef<void(const tunnel::AttachmentId&)> handle_delivery,
                   Duration period = kScanPeriod);
  bool HasRoom() const override { return indexes_.HasReserve(); }

  // For a packet that the worker has translated.
  void CountPacket(uint32_t vm_index, Direction direction, size_t size, bool is_copy) {
    entries_[vm_index].GetTraffic(0).CountPacket(direction, size, is_copy);
  }
  void PrefetchCounters(uint32_t vm_index) const override {
    PrefetchForWrite(&entries_[vm_index].GetTraffic(0));
  }
  // Returns and clears the counts of some entries. Start with `cursor` 0, and call it again until
  // that is nullopt.
  std::vector<VmUsage> TakeUsage(std::optional<size_t>& cursor);

 private:
  std::optional<uint32_t> TakeIndex(VmId vm) override;
  void FreeIndex(uint32_t vm_index) override { indexes_.FreeIndex(vm_index); }
  void WriteLocation(VmId vm, uint32_t index);
  void WriteRelay(VmEntry& entry) const;
  // Moves the counts of `entry` to `taken_usage_`.
  void TakeTraffic(VmEntry& entry);

  TableSet tables_;
  std::span<VmEntry> entries_;
  IndexPool indexes_;
  Locator locate_vm_;
  absl::flat_hash_map<Endpoint, Endpoint> relays_;  // By host.
  std::vector<VmUsage> taken_usage_;                // Until the next TakeUsage().
  size_t scan_index_ = 0;
  int relay_scan_count_ = 0;  // The scans that must still write the relays.
  Time scan_start_time_{};
};

}  // namespace shardnat::fastpath
