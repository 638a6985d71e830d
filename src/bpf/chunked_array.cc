#include "bpf/chunked_array.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/status.h"
#include "base/time.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

bool IsReady(const std::shared_future<absl::Status>& chunk, Duration timeout = 0s) {
  return chunk.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

ChunkedArray::ChunkedArray(const Object& object, const char* map_name, Layout layout)
    : object_(object),
      map_name_(map_name),
      layout_(layout),
      chunks_((layout.entry_count - 1) / layout.entries_per_chunk + 1) {}

absl::StatusOr<std::unique_ptr<ChunkedArray>> ChunkedArray::Create(Object& object,
                                                                   const char* map_name,
                                                                   Layout layout) {
  std::unique_ptr<ChunkedArray> array(new ChunkedArray(object, map_name, layout));
  const size_t size = array->chunks_.size() * array->GetChunkByteCount();
  void* memory = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot reserve {} bytes for the BPF array {}", size,
                                      map_name));
  array->memory_ = {static_cast<uint8_t*>(memory), size};
  ASSIGN_OR_RETURN(array->template_map_, array->CreateChunkMap());
  object.SetEntryCount(map_name, array->chunks_.size());
  object.SetInnerMapTemplate(map_name, array->template_map_.Get());
  return array;
}

ChunkedArray::~ChunkedArray() {
  chunks_.clear();  // It waits for the threads.
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

absl::StatusOr<os::FileDescriptor> ChunkedArray::CreateChunkMap() const {
  const bpf_map_create_opts options{.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE};
  const int descriptor = bpf_map_create(BPF_MAP_TYPE_ARRAY, map_name_, sizeof(uint32_t),
                                        layout_.entry_size, layout_.entries_per_chunk, &options);
  RETURN_IF_ERROR(os::CheckSystemCall(
      descriptor, "cannot allocate {} bytes for the BPF array {}, which needs CAP_BPF",
      GetChunkByteCount(), map_name_));
  return os::FileDescriptor(descriptor);
}

absl::Status ChunkedArray::AddChunk(uint32_t chunk_index) const {
  // The template has the memory of a chunk, so it serves as the first.
  os::FileDescriptor new_map;
  if (chunk_index != 0) {
    ASSIGN_OR_RETURN(new_map, CreateChunkMap());
  }
  const int descriptor = (chunk_index == 0 ? template_map_ : new_map).Get();
  const void* memory =
      mmap(&memory_[chunk_index * GetChunkByteCount()], GetChunkByteCount(), PROT_READ | PROT_WRITE,
           MAP_SHARED | MAP_FIXED | MAP_POPULATE, descriptor, 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot map chunk {} of the BPF array {}", chunk_index,
                                      map_name_));
  return os::CheckSystemCall(
      bpf_map_update_elem(object_.GetMapDescriptor(map_name_), &chunk_index, &descriptor, BPF_ANY),
      "cannot give chunk {} of the BPF array {} to the program", chunk_index, map_name_);
}

std::shared_future<absl::Status> ChunkedArray::StartChunk(uint32_t chunk_index) {
  const std::scoped_lock lock(mutex_);
  std::shared_future<absl::Status>& chunk = chunks_[chunk_index];
  if (!chunk.valid() || (IsReady(chunk) && !chunk.get().ok())) {
    chunk = std::async(std::launch::async, &ChunkedArray::AddChunk, this, chunk_index);
  }
  return chunk;
}

bool ChunkedArray::ProvideEntry(uint32_t index) {
  constexpr Duration kPollInterval = 100us;
  const uint32_t chunk_index = index / layout_.entries_per_chunk;
  const std::shared_future<absl::Status> chunk = StartChunk(chunk_index);
  if (index % layout_.entries_per_chunk >= layout_.entries_per_chunk / 2 &&
      chunk_index + 1 < chunks_.size()) {
    StartChunk(chunk_index + 1);
  }
  // An update of an array of maps is visible at once, and then waits for an RCU grace period.
  for (Duration timeout = 0s; !IsReady(chunk, timeout); timeout = kPollInterval) {
    uint32_t map_id = 0;
    if (bpf_map_lookup_elem(object_.GetMapDescriptor(map_name_), &chunk_index, &map_id) == 0)
      return true;
  }
  if (!chunk.get().ok()) spdlog::error("{}", std::string(chunk.get().message()));
  return chunk.get().ok();
}

}  // namespace shardnat::bpf
