#include "fastpath/kernel/kernel_fast_path.h"

#include <bpf/bpf.h>

#include "bpf/pinned_array.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetShardProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::fastpath {
namespace {

// The least recently used account beyond these gets a full bucket again.
constexpr uint32_t kMaxAccountCount = 32'768;
constexpr uint32_t kMaxNextHopCount = 32'768;

template <typename Entry>
constexpr const char* kMapName = nullptr;
template <>
constexpr const char* kMapName<ShardEntry> = "shard";
template <>
constexpr const char* kMapName<SliceEntry> = kSliceMapName;
template <>
constexpr const char* kMapName<Session> = "sessions";
template <>
constexpr const char* kMapName<VmEntry> = "vms";
template <>
constexpr const char* kMapName<IndexBucket> = "buckets";
template <>
constexpr const char* kMapName<AddressBucket> = "addresses";
template <>
constexpr const char* kMapName<nat::Block> = "blocks";
template <>
constexpr const char* kMapName<CpuEntry> = "cpus";
template <>
constexpr const char* kMapName<AdmissionEntry> = kAdmissionMapName;

}  // namespace

template <typename Entry>
absl::Status KernelFastPath::PrepareTable(uint32_t entry_count,
                                          const std::filesystem::path& pin_directory) {
  if constexpr (kChunkSize<Entry> == 0) {
    object_->SetEntryCount(kMapName<Entry>, entry_count);
  } else {
    bpf::Object* object = std::is_same_v<Entry, nat::Block> ? nullptr : object_.get();

    ASSIGN_OR_RETURN(
        chunked_arrays_[kMapName<Entry>],
        bpf::ChunkedArray::Create(object, kMapName<Entry>,
                                  {sizeof(Entry), entry_count, kChunkSize<Entry>}, pin_directory));
  }
  return absl::OkStatus();
}

template <typename Entry>
absl::Status KernelFastPath::MapTable(std::span<Entry>& table) {
  if constexpr (kChunkSize<Entry> == 0) {
    ASSIGN_OR_RETURN(table, object_->MapArray<Entry>(kMapName<Entry>));
  } else {
    bpf::ChunkedArray* array = chunked_arrays_.at(kMapName<Entry>).get();
    table = array->GetEntries<Entry>();
    tables_.SetProvider<Entry>([array](uint32_t index) { return array->ProvideEntry(index); });
  }
  return absl::OkStatus();
}

absl::StatusOr<KernelFastPath> KernelFastPath::Load(const Config& config, const Listener& listener,
                                                    uint32_t queue_byte_count, Random& random,
                                                    const std::filesystem::path& pin_directory) {
  const uint32_t cpu_count = bpf::GetPossibleCpuCount();
  KernelFastPath path;
  for (uint32_t index = 0; index < 2 * config.worker_count; ++index) {
    ASSIGN_OR_RETURN(path.queues_.emplace_back(), bpf::WorkerQueue::Create(queue_byte_count));
  }
  ASSIGN_OR_RETURN(path.object_, bpf::Object::Open(bpf::GetShardProgram()));
  bpf::Object& object = *path.object_;
  absl::Status status;
  path.tables_.VisitTables([&]<typename Entry>(std::span<Entry>&) {
    status.Update(path.PrepareTable<Entry>(GetEntryCount<Entry>(config, cpu_count), pin_directory));
  });
  RETURN_IF_ERROR(status);
  if (!pin_directory.empty()) {
    for (const char* name : {kSliceMapName, kAdmissionMapName}) object.PinMap(name, pin_directory);
  }
  object.SetEntryCount("token_buckets", kMaxAccountCount);
  object.SetEntryCount("next_hops", kMaxNextHopCount);
  object.SetEntryCount("worker_queues", path.queues_.size());
  object.SetEntryCount("queue_shares", path.queues_.size());
  object.SetEntryCount("wakeup_states", config.worker_count);
  object.SetInnerMapTemplate("worker_queues", path.queues_.front()->GetDescriptor());
  RETURN_IF_ERROR(object.Load());

  path.tables_.VisitTables([&](auto& table) { status.Update(path.MapTable(table)); });
  RETURN_IF_ERROR(status);
  path.tables_.shard().settings = MakeSettings(config, random);
  ASSIGN_OR_RETURN(const std::span<Listener> listeners, object.MapArray<Listener>("listener"));
  listeners.front() = listener;
  ASSIGN_OR_RETURN(path.wakeup_states_, object.MapArray<bpf::WakeupState>("wakeup_states"));
  RETURN_IF_ERROR(path.ConnectQueues());
  return path;
}

absl::Status KernelFastPath::ConnectQueues() const {
  ASSIGN_OR_RETURN(const auto shares, object_->MapArray<bpf::QueueShares>("queue_shares"));
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    queues_[index]->SetShares(shares[index]);
    const int descriptor = queues_[index]->GetDescriptor();
    RETURN_IF_ERROR(
        os::CheckSystemCall(bpf_map_update_elem(object_->GetMapDescriptor("worker_queues"), &index,
                                                &descriptor, BPF_ANY),
                            "cannot give queue {} to the XDP program", index));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedSessions(
    const std::filesystem::path& pin_directory) {
  return bpf::PinnedChunks::Map(pin_directory, kMapName<Session>,
                                {sizeof(Session), IndexKey::kMaxEntryIndex, kChunkSize<Session>});
}

absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedBlocks(
    const std::filesystem::path& pin_directory) {
  return bpf::PinnedChunks::Map(
      pin_directory, kMapName<nat::Block>,
      {sizeof(nat::Block), kMaxBlocksPerWorker * (kMaxWorkerCount + 1), kChunkSize<nat::Block>});
}

absl::StatusOr<std::unique_ptr<bpf::PinnedChunks>> MapPinnedVms(
    const std::filesystem::path& pin_directory) {
  return bpf::PinnedChunks::Map(pin_directory, kMapName<VmEntry>,
                                {sizeof(VmEntry), IndexKey::kMaxEntryIndex, kChunkSize<VmEntry>});
}

// A change of the layout of `location` or `traffic` needs a new nat::kSavedFormatVersion.
std::vector<VmUsage> ReadPinnedUsage(const bpf::PinnedChunks& vms) {
  constexpr size_t kSize = kChunkSize<VmEntry>;
  std::vector<VmUsage> usage;
  for (const uint32_t chunk_index : vms.chunk_indexes()) {
    for (const VmEntry& entry :
         vms.GetEntries<VmEntry>().subspan(chunk_index * kSize).first(kSize)) {
      const VmLocation& location = entry.location.GetWritten();
      if (!location.is_known) continue;
      for (const TrafficCounters& stripe : entry.traffic) {
        if ((stripe.outbound_packets | stripe.inbound_packets | stripe.copied_bytes) != 0)
          usage.push_back({location.attachment, stripe});
      }
    }
  }
  return usage;
}

absl::Status InheritPinnedRefusals(const os::FileDescriptor& admissions, const TableSet& tables) {
  const std::span<AdmissionEntry> entries = tables.GetTable<AdmissionEntry>();
  return bpf::VisitArray(admissions, [&](uint32_t index, MutableBytes entry) {
    if (index >= entries.size() || entry.size() < sizeof(RefusalTally)) return;
    entries[index].refusals.InheritRefusals(*reinterpret_cast<RefusalTally*>(entry.data()));
  });
}

}  // namespace shardnat::fastpath
