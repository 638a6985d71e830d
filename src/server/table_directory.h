#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <set>

#include "absl/status/statusor.h"
#include "bpf/chunked_array.h"
#include "fastpath/vm_writer.h"
#include "os/file_descriptor.h"
#include "shard/saved_shard.h"

namespace shardnat::server {

// A shard's directory in the BPF file system. Each process pins its tables in a new subdirectory,
// fills them from the previous process's, and only then replaces those. So a process that ends
// while it starts loses nothing.
class TableDirectory {
 public:
  // It stores nothing: its paths are empty.
  TableDirectory() = default;
  // Deletes the tables that a process has not completed. Only one process may open `directory`.
  static absl::StatusOr<std::unique_ptr<TableDirectory>> Open(
      const std::filesystem::path& directory);

  const std::filesystem::path& GetPath() const { return directory_; }
  // Where this process pins its tables.
  std::filesystem::path GetNewPath() const {
    return directory_.empty() ? directory_ : GetTablePath(previous_number_ + 1);
  }

  // Returns nullopt if there are no previous tables, and fails if they are unusable. The result is
  // valid until ReplacePreviousTables().
  absl::StatusOr<std::optional<shard::SavedShard>> ReadPreviousTables();
  // Call it when the new tables are complete, and before any other node learns of a change in them.
  // It also deletes the queues that this process has not mapped.
  absl::Status ReplacePreviousTables();

  // Ends the leases of the previous process's XDP program, which may remain on another interface.
  absl::Status EndPreviousLeases();

  // Returns what the previous process had not yet collected. Call it once its XDP program has been
  // replaced.
  std::vector<fastpath::VmUsage> TakePreviousUsage();
  // Likewise, and moves to `tables` the refusals that the program has counted.
  absl::Status MovePreviousRefusals(const fastpath::TableSet& tables);

  // See flowlog::FlowLog::MemoryProvider. Returns no bytes if this directory stores nothing.
  absl::StatusOr<MutableBytes> MapQueueMemory(const std::string& name, size_t size);

  // Whether two processes in a row have crashed soon after they read their tables. It also starts a
  // new count, so that the next process tries again.
  bool TakeRepeatedCrash();
  // Until ForgetCrashes(), a fatal signal of this process calls RecordCrash().
  void WatchForCrash();
  // It is async-signal-safe, and requires WatchForCrash().
  static void RecordCrash();
  void ForgetCrashes();

 private:
  explicit TableDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path GetTablePath(uint64_t number) const;
  // Deletes the tables of all other numbers.
  absl::Status KeepOnlyTables(uint64_t number) const;

  const std::filesystem::path directory_;
  std::set<std::filesystem::path> queue_paths_;
  uint64_t previous_number_ = 0;  // 0 if there are none.
  std::vector<std::unique_ptr<bpf::PinnedChunks>> previous_arrays_;
  std::unique_ptr<bpf::PinnedChunks> previous_vms_;
  std::optional<os::FileDescriptor> previous_slices_;
  std::optional<os::FileDescriptor> previous_admissions_;
};

}  // namespace shardnat::server
