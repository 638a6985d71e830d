#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bpf/chunked_array.h"
#include "bpf/object.h"
#include "bpf/wakeup_state.h"
#include "bpf/worker_queue.h"
#include "fastpath/kernel/listener.h"
#include "fastpath/table_set.h"
#include "fastpath/vm_writer.h"

namespace shardnat::fastpath {

// The map with the leases. Zero bytes disable it in any version.
inline constexpr const char* kSliceMapName = "slices";
// The map with each worker's RefusalTally.
inline constexpr const char* kAdmissionMapName = "admissions";

// A shard's XDP program, with new, empty tables. The program runs on after this object or its
// process has ended, until its leases end or another program replaces it.
class KernelFastPath {
 public:
  // `config` must be valid. Each worker gets two queues of `queue_byte_count`, a power of two.
  // The tables that the next process reads are pinned in `pin_directory`, unless that is empty.
  static absl::StatusOr<KernelFastPath> Load(const Config& config, const Listener& listener,
                                             uint32_t queue_byte_count, Random& random,
                                             const std::filesystem::path& pin_directory = {});

  const bpf::Object& object() const { return *object_; }
  const TableSet& tables() const { return tables_; }
  bpf::WorkerQueue& GetQueue(uint32_t worker_index) const { return *queues_[worker_index]; }
  // Has the datagrams with Verdict::has_credit.
  bpf::WorkerQueue& GetFirstPacketQueue(uint32_t worker_index) const {
    return *queues_[tables_.settings().worker_count + worker_index];
  }
  // A hash map from an Ipv4Address to a bpf::NextHop, for each host and bpf::kInternetDestination.
  int GetNextHopMapDescriptor() const { return object_->GetMapDescriptor("next_hops"); }
  bpf::WakeupState& GetWakeupState(uint32_t worker_index) const {
    return wakeup_states_[worker_index];
  }

 private:
  KernelFastPath() = default;

  // Before and after the program is loaded.
  template <typename Entry>
  absl::Status PrepareTable(uint32_t entry_count, const std::filesystem::path& pin_directory);
  template <typename Entry>
  absl::Status MapTable(std::span<Entry>& table);
  absl::Status ConnectQueues() const;

  std::unique_ptr<bpf::Object> object_;
  std::map<std::string, std::unique_ptr<bpf::ChunkedArray>> chunked_arrays_;  // By map name.
  std::vector<std::unique_ptr<bpf::WorkerQueue>> queues_;
  std::span<bpf::WakeupState> wakeup_states_;
  TableSet tables_;
};

// These three read what a KernelFastPath with any valid Config has pinned.
absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedSessions(
    const std::filesystem::path& pin_directory);
absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedBlocks(
    const std::filesystem::path& pin_directory);

absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedVms(
    const std::filesystem::path& pin_directory);
// Returns the counts that no worker has taken from the result of MapPinnedVms().
std::vector<VmUsage> ReadPinnedUsage(const bpf::PinnedChunks& vms);
// Moves the refusals that no worker has taken from the pinned map `admissions` to `tables`.
absl::Status InheritPinnedRefusals(const os::FileDescriptor& admissions, const TableSet& tables);

}  // namespace shardnat::fastpath
