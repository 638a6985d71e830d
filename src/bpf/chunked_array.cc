#include "bpf/chunked_array.h"

#include <bpf/bpf.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/number.h"
#include "base/status.h"
#include "base/time.h"
#include "os/system_error.h"

namespace shardnat::bpf {
namespace {

bool IsReady(const std::shared_future<absl::Status>& chunk, Duration timeout = 0s) {
  return chunk.wait_for(timeout) == std::future_status::ready;
}

// Returns addresses for all chunks, which read as zero bytes.
absl::StatusOr<MutableBytes> ReserveAddresses(const ChunkedArray::Layout& layout) {
  const size_t size = layout.GetChunkCount() * layout.GetChunkByteCount();
  void* memory = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  RETURN_IF_ERROR(os::CheckSystemCall(memory == MAP_FAILED ? -1 : 0,
                                      "cannot reserve {} bytes for a BPF array", size));
  madvise(memory, size, MADV_DONTDUMP);
  return MutableBytes(static_cast<uint8_t*>(memory), size);
}

// Fails if the map of `descriptor` is smaller than a chunk.
absl::Status MapChunk(MutableBytes memory, const ChunkedArray::Layout& layout, uint32_t chunk_index,
                      int descriptor, int protection) {
  const size_t size = layout.GetChunkByteCount();
  const void* chunk = mmap(&memory[chunk_index * size], size, protection,
                           MAP_SHARED | MAP_FIXED | MAP_POPULATE, descriptor, 0);
  return os::CheckSystemCall(chunk == MAP_FAILED ? -1 : 0, "cannot map chunk {} of a BPF array",
                             chunk_index);
}

}  // namespace

ChunkedArray::ChunkedArray(const Object* object, const char* map_name, Layout layout,
                           std::filesystem::path pin_directory)
    : object_(object),
      map_name_(map_name),
      layout_(layout),
      pin_directory_(std::move(pin_directory)),
      chunks_(layout.GetChunkCount()) {}

absl::StatusOr<std::unique_ptr<ChunkedArray>> ChunkedArray::Create(
    Object* object, const char* map_name, Layout layout, std::filesystem::path pin_directory) {
  std::unique_ptr<ChunkedArray> array(
      new ChunkedArray(object, map_name, layout, std::move(pin_directory)));
  ASSIGN_OR_RETURN(array->memory_, ReserveAddresses(layout));
  ASSIGN_OR_RETURN(array->template_map_, array->CreateChunkMap());
  if (object != nullptr) {
    object->SetEntryCount(map_name, layout.GetChunkCount());
    object->SetInnerMapTemplate(map_name, array->template_map_.Get());
  }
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
      layout_.GetChunkByteCount(), map_name_));
  return os::FileDescriptor(descriptor);
}

absl::Status ChunkedArray::AddChunk(uint32_t chunk_index) const {
  // This thread has inherited the CPU of a pinned worker, with which it should run in parallel.
  if (cpu_set_t cpus; sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
    sched_setaffinity(0, sizeof(cpus), &cpus);
  }
  // The template has the memory of a chunk, so it serves as the first.
  os::FileDescriptor new_map;
  if (chunk_index != 0) {
    ASSIGN_OR_RETURN(new_map, CreateChunkMap());
  }
  const int descriptor = (chunk_index == 0 ? template_map_ : new_map).Get();
  RETURN_IF_ERROR(MapChunk(memory_, layout_, chunk_index, descriptor, PROT_READ | PROT_WRITE));
  if (!pin_directory_.empty()) {
    const std::filesystem::path path =
        pin_directory_ / fmt::format("{}-{}", map_name_, chunk_index);
    unlink(path.c_str());  // An earlier attempt may have failed after this step.
    RETURN_IF_ERROR(
        os::CheckSystemCall(bpf_obj_pin(descriptor, path.c_str()), "cannot pin {}", path.native()));
  }
  if (object_ == nullptr) return absl::OkStatus();
  return os::CheckSystemCall(
      bpf_map_update_elem(object_->GetMapDescriptor(map_name_), &chunk_index, &descriptor, BPF_ANY),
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

bool ChunkedArray::IsStarted(uint32_t chunk_index) {
  const std::scoped_lock lock(mutex_);
  return chunks_[chunk_index].valid();
}

bool ChunkedArray::ProvideEntry(uint32_t index) {
  constexpr Duration kPollInterval = 100us;
  constexpr uint32_t kBurstChunkCount = 3;
  const uint32_t chunk_index = index / layout_.entries_per_chunk;
  const bool was_started = IsStarted(chunk_index);
  const std::shared_future<absl::Status> chunk = StartChunk(chunk_index);
  if (index % layout_.entries_per_chunk >= layout_.entries_per_chunk / 2 &&
      chunk_index + 1 < chunks_.size()) {
    StartChunk(chunk_index + 1);
  }
  // An update of an array of maps is visible at once, and then waits for an RCU grace period.
  for (Duration timeout = 0s; object_ != nullptr && !IsReady(chunk, timeout);
       timeout = kPollInterval) {
    uint32_t map_id = 0;
    if (bpf_map_lookup_elem(object_->GetMapDescriptor(map_name_), &chunk_index, &map_id) == 0)
      return true;
    // A snapshot fills a chunk faster than one thread clears the next.
    const uint32_t end = std::min<size_t>(chunk_index + 1 + kBurstChunkCount, chunks_.size());
    for (uint32_t next = chunk_index + 1; was_started && next < end; ++next) StartChunk(next);
  }
  if (!chunk.get().ok()) spdlog::error("{}", std::string(chunk.get().message()));
  return chunk.get().ok();
}

absl::StatusOr<std::unique_ptr<PinnedChunks>> PinnedChunks::Map(
    const std::filesystem::path& pin_directory, std::string_view map_name,
    ChunkedArray::Layout layout) {
  ASSIGN_OR_RETURN(const MutableBytes memory, ReserveAddresses(layout));
  std::unique_ptr<PinnedChunks> chunks(new PinnedChunks(memory));
  const std::string prefix = fmt::format("{}-", map_name);
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(pin_directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix)) continue;
    const auto chunk_index = ParseNumber<uint32_t>(name.substr(prefix.size()));
    if (!chunk_index || *chunk_index >= layout.GetChunkCount()) continue;
    const os::FileDescriptor map(bpf_obj_get(entry.path().c_str()));
    RETURN_IF_ERROR(os::CheckSystemCall(map.Get(), "cannot open {}", entry.path().native()));
    RETURN_IF_ERROR(MapChunk(memory, layout, *chunk_index, map.Get(), PROT_READ));
    chunks->chunk_indexes_.push_back(*chunk_index);
  }
  if (!error) return chunks;
  return MakeFailedPrecondition("cannot list {}: {}", pin_directory.native(), error.message());
}

PinnedChunks::~PinnedChunks() { munmap(memory_.data(), memory_.size()); }

}  // namespace shardnat::bpf
