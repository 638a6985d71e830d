#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "bpf/object.h"
#include "os/file_descriptor.h"

namespace shardnat::bpf {

// An array that a program shares with this process, and that takes memory only as it fills. The
// kernel allocates a BPF array at once, so this is an array of maps with one BPF array for each
// chunk. The process sees the chunks at consecutive addresses, and zero bytes for missing ones.
class ChunkedArray {
 public:
  struct Layout {
    uint32_t entry_size = 0;
    uint32_t entry_count = 0;
    uint32_t entries_per_chunk = 0;  // They fill whole pages.

    uint32_t GetChunkCount() const { return (entry_count - 1) / entries_per_chunk + 1; }
    size_t GetChunkByteCount() const { return size_t{entry_size} * entries_per_chunk; }
  };

  // `map_name` is a SHARDNAT_BPF_CHUNKED_ARRAY of `object`, which must not be loaded yet and must
  // outlive the array. With a null `object`, no program sees the array. Each chunk is pinned in
  // `pin_directory` before its first use, unless that is empty.
  static absl::StatusOr<std::unique_ptr<ChunkedArray>> Create(Object* object, const char* map_name,
                                                              Layout layout,
                                                              std::filesystem::path pin_directory);
  ~ChunkedArray();
  ChunkedArray(const ChunkedArray&) = delete;
  ChunkedArray& operator=(const ChunkedArray&) = delete;

  template <typename Entry>
  std::span<Entry> GetEntries() const {
    return {reinterpret_cast<Entry*>(memory_.data()), layout_.entry_count};
  }

  // Returns once the program and the process can use the entry at `index`, or false if the kernel
  // has refused the memory. From the middle of a chunk on it prepares the next one in the
  // background, so a caller with rising indexes rarely waits. Any thread may call it.
  bool ProvideEntry(uint32_t index);

 private:
  ChunkedArray(const Object* object, const char* map_name, Layout layout,
               std::filesystem::path pin_directory);

  absl::StatusOr<os::FileDescriptor> CreateChunkMap() const;
  // Returns the result of AddChunk(), which it starts in a thread unless that has been done.
  bool IsStarted(uint32_t chunk_index);
  std::shared_future<absl::Status> StartChunk(uint32_t chunk_index);
  absl::Status AddChunk(uint32_t chunk_index) const;

  const Object* const object_;
  const char* const map_name_;
  const Layout layout_;
  const std::filesystem::path pin_directory_;
  os::FileDescriptor template_map_;
  MutableBytes memory_;
  std::mutex mutex_;
  std::vector<std::shared_future<absl::Status>> chunks_;  // Guarded by `mutex_`.
};

// A read-only view of the chunks that a ChunkedArray has pinned.
class PinnedChunks {
 public:
  // `layout.entry_count` may exceed that of the array.
  static absl::StatusOr<std::unique_ptr<PinnedChunks>> Map(
      const std::filesystem::path& pin_directory, std::string_view map_name,
      ChunkedArray::Layout layout);
  ~PinnedChunks();
  PinnedChunks(const PinnedChunks&) = delete;
  PinnedChunks& operator=(const PinnedChunks&) = delete;

  template <typename Entry>
  std::span<const Entry> GetEntries() const {
    return {reinterpret_cast<const Entry*>(memory_.data()), memory_.size() / sizeof(Entry)};
  }

  // Of the chunks that exist. All other entries are zeros.
  const std::vector<uint32_t>& chunk_indexes() const { return chunk_indexes_; }

 private:
  explicit PinnedChunks(MutableBytes memory) : memory_(memory) {}

  const MutableBytes memory_;
  std::vector<uint32_t> chunk_indexes_;
};

}  // namespace shardnat::bpf
