#include "slice/replicated_table.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/status.h"
#include "nat/snapshot_scan.h"
#include "slice/log_records.h"
#include "slice/vm_locations.h"

namespace shardnat::slice {
namespace {

static_assert(nat::CheckpointSchedule::kMaxIdsPerRecord *
                  nat::kEncodedRecordSize<nat::UpdateRecord> <=
              replication::kMaxRecordSize);

using VersionFloorRecord = std::array<uint8_t, 1 + sizeof(MapVersion)>;

VersionFloorRecord EncodeVersionFloor(MapVersion version) {
  VersionFloorRecord record{kVersionFloorRecordType};
  Store32(&record[1], version);
  return record;
}

// The chunks are the version floor, the closure, the addresses, the referrals, the VMs' locations
// and the sessions.
class TableSnapshotReader : public replication::SnapshotReader {
 public:
  TableSnapshotReader(const ReplicatedTable& table, const SliceContext& context,
                      bool includes_sessions)
      : max_session_chunk_size_(context.settings.max_session_chunk_size),
        unread_version_floor_(table.GetVersionFloor()),
        closure_reader_(table.closure().StartSnapshot()),
        address_reader_(table.addresses().StartSnapshot()),
        referral_reader_(table.referrals().StartSnapshot()),
        location_reader_(StartVmLocationSnapshot(context.output, table.sessions().ListVms())) {
    if (includes_sessions) scan_.emplace(table.nat());
  }

  bool IsFinished() const override { return is_finished_; }

  size_t ReadChunk(Time now, MutableBytes chunk) override {
    if (!unread_version_floor_) {
      if (!closure_reader_->IsFinished()) return closure_reader_->ReadChunk(now, chunk);
      if (!address_reader_->IsFinished()) return address_reader_->ReadChunk(now, chunk);
      if (!referral_reader_->IsFinished()) return referral_reader_->ReadChunk(now, chunk);
      if (!location_reader_->IsFinished()) return location_reader_->ReadChunk(now, chunk);
      const size_t size = scan_ ? scan_->ReadChunk(now, chunk.first(max_session_chunk_size_)) : 0;
      is_finished_ = !scan_ || scan_->IsFinished();
      return size;
    }
    const VersionFloorRecord record = EncodeVersionFloor(*unread_version_floor_);
    unread_version_floor_.reset();
    std::copy(record.begin(), record.end(), chunk.begin());
    return record.size();
  }

 private:
  const size_t max_session_chunk_size_;
  std::optional<MapVersion> unread_version_floor_;
  std::unique_ptr<replication::SnapshotReader> closure_reader_;
  std::unique_ptr<replication::SnapshotReader> address_reader_;
  std::unique_ptr<replication::SnapshotReader> referral_reader_;
  std::unique_ptr<replication::SnapshotReader> location_reader_;
  std::optional<nat::SnapshotScan> scan_;
  bool is_finished_ = false;
};

}  // namespace

ReplicatedTable::ReplicatedTable(const SliceContext& context, Random random, Time now,
                                 nat::FlowEventSink* flow_events, FastSlice& fast_slice)
    : context_(context),

      nat_(context.settings.nat, context.prefix, std::move(random), now, *this, fast_slice.pool(),
           flow_events,
           {.can_grow = context.kind != store::SliceKind::kNative,
            .is_dedicated = context.IsDedicated()}) {
  nat_.applier().SetReplacedCount(fast_slice.GetSessionCount());
}

absl::Status ReplicatedTable::Restore(Time now, const nat::SavedTable& saved) {
  for (const nat::RecordLog::Record& record : saved.records)
    RETURN_IF_ERROR(ApplyRecord(record.time, record.bytes, /*position=*/0));
  return nat_.Restore(now, saved);
}

void ReplicatedTable::SaveRecord(Time now, Bytes record) {
  if (!record.empty() && record.front() >= nat::kRecordTypeLimit)
    saved_records_.AppendRecord(now, record);
}

Time ReplicatedTable::CompactSavedRecords(Time now) {
  constexpr int kChunksPerStep = 4;
  // Each close notice adds a record, so a busy slice would otherwise rewrite all the time.
  constexpr size_t kExtraBytesPerSession = 16;
  if (saved_records_.IsRewriteDue(kExtraBytesPerSession * sessions().GetSessionCount())) {
    saved_records_.StartRewrite();
    if (has_early_address_) {
      SaveAddressOrder(0, [&](Bytes record) { saved_records_.AppendToRewrite(now, record); });
    }
    compaction_ =
        std::make_unique<TableSnapshotReader>(*this, context_, /*includes_sessions=*/false);
  }
  if (!compaction_) return kNever;
  std::array<uint8_t, replication::kMaxRecordSize> chunk;
  for (int count = 0; count < kChunksPerStep && !compaction_->IsFinished(); ++count) {
    const size_t size = compaction_->ReadChunk(now, chunk);
    if (size > 0) saved_records_.AppendToRewrite(now, Bytes(chunk).first(size));
  }
  if (!compaction_->IsFinished()) return GetNextMultiple(now, nat::kTickStepInterval);
  compaction_.reset();
  saved_records_.FinishRewrite();
  return kNever;
}

absl::Status ReplicatedTable::ApplyRecord(Time now, Bytes bytes,
                                          replication::RecordPosition position) {
  const std::vector<Ipv4Address>& addresses = sessions().GetPortSpace().addresses();
  const size_t address_count = addresses.size();
  RETURN_IF_ERROR(ApplyToPart(now, bytes, position));
  SaveRecord(now, bytes);
  if (addresses.size() > address_count && bytes.front() < nat::kRecordTypeLimit) {
    has_early_address_ = true;
    SaveAddressOrder(address_count, [&](Bytes record) { SaveRecord(now, record); });
  }
  return absl::OkStatus();
}

void ReplicatedTable::SaveAddressOrder(size_t first_index, absl::FunctionRef<void(Bytes)> save) {
  for (const Ipv4Address address :
       std::span(sessions().GetPortSpace().addresses()).subspan(first_index)) {
    std::array<uint8_t, 1 + sizeof(address.value)> record{kAddressOrderRecordType};
    Store32(&record[1], address.value);
    save(record);
  }
}

absl::Status ReplicatedTable::ApplyToPart(Time now, Bytes bytes,
                                          replication::RecordPosition position) {
  const uint8_t type = bytes.empty() ? 0 : bytes.front();
  if (type == kReferralRecordType) return referrals_.ApplyRecord(bytes);
  if (type == kVmLocationRecordType) return ApplyVmLocations(bytes, context_.output);
  if (type == kRateBucketRecordType) return rate_buckets_.ApplyRecord(now, bytes);
  if (type == kAddressRecordType) return addresses_.ApplyRecord(bytes);
  if (type == kAddressOrderRecordType && bytes.size() == 1 + sizeof(uint32_t)) {
    has_early_address_ = true;
    return sessions().AddAddresses({{Load32(&bytes[1])}});
  }
  if (type == kClosureRecordType) return closure_.ApplyRecord(now, bytes);
  if (type != kVersionFloorRecordType) {
    return nat_.applier().ApplyRecord(now, bytes, position);
  }
  if (bytes.size() != sizeof(VersionFloorRecord)) {
    return MakeInvalidArgument("version floor record has {} bytes, expected {}", bytes.size(),
                               sizeof(VersionFloorRecord));
  }
  version_floor_ = std::max(version_floor_, Load32(&bytes[1]));
  return absl::OkStatus();
}

void ReplicatedTable::PrefetchRecords(std::span<const Bytes> records) const {
  nat::PrefetchBatch<Bytes> session_records;
  nat::PrefetchBatch<VmId> vms;
  for (const Bytes record : records) {
    if (!record.empty() && record.front() < nat::kRecordTypeLimit) {
      session_records.push_back(record);
    } else if (record.size() > sizeof(VmId) && record.front() == kVmLocationRecordType) {
      vms.push_back(LoadUnaligned<VmId>(&record[1]));
    }
  }
  context_.output.PrefetchVmLocations(vms);
  nat_.applier().PrefetchRecords(session_records);
}

void ReplicatedTable::StartOwning(Time now, nat::Inheritance inheritance,
                                  Duration confirmation_timeout, replication::Log& log,
                                  SessionObserver& observer) {
  log_ = &log;
  observer_ = &observer;
  last_record_index_ = 0;
  nat_.StartOwning(now, inheritance, confirmation_timeout);
}

void ReplicatedTable::StopOwning() {
  nat_.StopOwning();
  log_ = nullptr;
  observer_ = nullptr;
}

void ReplicatedTable::RaiseVersionFloor(MapVersion version) {
  if (version <= version_floor_) return;
  version_floor_ = version;
  AppendRecord(EncodeVersionFloor(version));
}

std::unique_ptr<replication::SnapshotReader> ReplicatedTable::StartSnapshot() const {
  return std::make_unique<TableSnapshotReader>(*this, context_, /*includes_sessions=*/true);
}

uint64_t ReplicatedTable::AppendRecord(Bytes record) {
  last_record_index_ = log_->Append(record);
  return last_record_index_;
}

void ReplicatedTable::HandleFirstSession(VmId vm) { LogVmLocation(context_.output, vm, *log_); }

void ReplicatedTable::HandleSessionRemoved(Time now, nat::SessionId id,
                                           const nat::Session& session) {
  if (observer_ != nullptr) observer_->HandleSessionRemoved(now, id, session.tenant);
}

}  // namespace shardnat::slice
