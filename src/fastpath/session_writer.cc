#include "fastpath/session_writer.h"

#include <array>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "fastpath/copy_rules.h"
#include "fastpath/index_writer.h"

namespace shardnat::fastpath {
namespace {

// Reading the pins costs a cache miss for each CPU, so it is done once for this many removals.
constexpr size_t kRemovalBatchSize = 256;

std::array<IndexKey, 2> GetIndexKeys(const Settings& settings, const packet::FlowKey& flow,
                                     Endpoint public_endpoint) {
  return {IndexKey::ForFlow(settings, flow.tenant, flow.protocol, flow.inside, flow.remote),
          IndexKey::ForPublicEndpoint(settings, public_endpoint)};
}

packet::FlowKey GetFlow(const Binding& binding) {
  return {binding.tenant, binding.protocol, binding.GetInsideEndpoint(),
          binding.GetRemoteEndpoint()};
}

}  // namespace

SessionWriter::SessionWriter(const TableSet& tables, uint32_t worker_index, VmWriter& vms)
    : tables_(tables),
      sessions_(tables.GetTable<Session>()),
      indexes_(sessions_.size(), worker_index, tables.settings().worker_count),
      vms_(vms) {}

std::optional<SessionIndex> SessionWriter::AddSession(const Binding& binding, VmId vm,
                                                      SessionMode mode) {
  const std::optional<SessionIndex> index = TryAddSession(binding, vm, mode);
  has_overflowed_ |= !index;
  return index;
}

std::optional<SessionIndex> SessionWriter::TryAddSession(Binding binding, VmId vm,
                                                         SessionMode mode) {
  SHARDNAT_CHECK(binding.generation != 0 && packet::IsSupported(binding.protocol));
  const auto [flow_key, endpoint_key] =
      GetIndexKeys(tables_.settings(), GetFlow(binding), binding.GetPublicEndpoint());
  for (const IndexKey& key : {flow_key, endpoint_key}) {
    __builtin_prefetch(tables_.GetEntry<Bucket>(key.bucket_index()), /*rw=*/1);
  }
  const std::optional<uint32_t> vm_index = vms_.AddReference(vm);
  if (!vm_index) return std::nullopt;
  if (!indexes_.PeekIndex()) FreeUnpinnedIndexes();
  const std::optional<SessionIndex> index = indexes_.TakeIndex();
  if (!index) {
    vms_.RemoveReference(*vm_index);
    return std::nullopt;
  }

  if (const std::optional<SessionIndex> next = indexes_.PeekIndex()) PrefetchSession(*next);
  Session& session = sessions_[*index];
  session.last_packet_time = 0;
  session.commit_time_ns = kUnknownCommitTime;
  session.number_fingerprint = 0;
  session.is_blocked = is_blocked_(binding.remote_address);
  SetMode(*index, mode);
  binding.vm_index = *vm_index;
  session.binding.Write(binding);
  if (TryAddToIndex(tables_, endpoint_key, *index) && TryAddToIndex(tables_, flow_key, *index)) {
    return index;
  }
  RemoveSession(*index);
  return std::nullopt;
}

void SessionWriter::RemoveSession(SessionIndex index) {
  const Binding binding = sessions_[index].binding.GetWritten();
  SHARDNAT_CHECK(binding.generation != 0);
  sessions_[index].binding.Write({});
  const auto [flow_key, endpoint_key] =
      GetIndexKeys(tables_.settings(), GetFlow(binding), binding.GetPublicEndpoint());
  RemoveFromIndex(tables_, flow_key, index);
  RemoveFromIndex(tables_, endpoint_key, index);
  vms_.RemoveReference(binding.vm_index);
  removed_indexes_.push_back(index);
  if (removed_indexes_.size() >= kRemovalBatchSize) FreeUnpinnedIndexes();
}

void SessionWriter::FreeUnpinnedIndexes() {
  if (removed_indexes_.empty()) return;
  // Either a CPU sees that its session was removed, or this thread sees its pin.
  __sync_synchronize();
  std::vector<SessionIndex> unpinned_indexes = std::exchange(removed_indexes_, {});
  for (const CpuEntry& cpu : tables_.GetTable<CpuEntry>()) {
    const uint64_t pinned_index = tunnel::LoadShared(cpu.pinned_session) - 1;
    if (std::erase(unpinned_indexes, pinned_index) != 0) removed_indexes_.push_back(pinned_index);
  }
  for (const SessionIndex index : unpinned_indexes) indexes_.FreeIndex(index);
}

void SessionWriter::PrefetchSession(SessionIndex index) const {
  PrefetchRange(&sessions_[index], sizeof(Session));
}

void SessionWriter::PrefetchBuckets(const packet::FlowKey& flow, Endpoint public_endpoint) const {
  for (const IndexKey& key : GetIndexKeys(tables_.settings(), flow, public_endpoint)) {
    PrefetchRange(tables_.GetEntry<Bucket>(key.bucket_index()), sizeof(Bucket));
  }
}

void SessionWriter::PrefetchBucketsOf(SessionIndex index) const {
  const Binding& binding = sessions_[index].binding.GetWritten();
  PrefetchBuckets(GetFlow(binding), binding.GetPublicEndpoint());
}

void SessionWriter::SetDestinationFilter(std::function<bool(Ipv4Address)> is_blocked) {
  is_blocked_ = std::move(is_blocked);
  for (Session& session : indexes_.GetUsedEntries(sessions_)) {
    const Binding& binding = session.binding.GetWritten();
    if (binding.generation == 0 || session.is_blocked == is_blocked_(binding.remote_address))
      continue;
    session.is_blocked = !session.is_blocked;
    PublishMode(session);
  }
}

std::optional<Time> SessionWriter::GetLastPacketTime(SessionIndex index, Time now) const {
  const CoarseTime time = tunnel::LoadShared(sessions_[index].last_packet_time);
  return ToLatestTime(time, now);
}

}  // namespace shardnat::fastpath
