#include "slice/replicated_table.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/status.h"
#include "nat/snapshot_scan.h"

namespace shardnat::slice {
namespace {

constexpr uint8_t kVersionFloorRecordType = nat::kRecordTypeLimit;
using VersionFloorRecord = std::array<uint8_t, 1 + sizeof(MapVersion)>;

VersionFloorRecord EncodeVersionFloor(MapVersion version) {
  VersionFloorRecord record{kVersionFloorRecordType};
  Store32(&record[1], version);
  return record;
}

// The type, the fingerprint, and the time that remains of the entry.
constexpr uint8_t kRefusalRecordType = kVersionFloorRecordType + 1;
constexpr size_t kRefusalDurationOffset = 1 + sizeof(uint64_t);
using RefusalRecord = std::array<uint8_t, kRefusalDurationOffset + sizeof(Duration)>;

// The first chunk is the version floor.
class TableSnapshotReader : public replication::SnapshotReader {
 public:
  explicit TableSnapshotReader(const ReplicatedTable& table)
      : unread_version_floor_(table.GetVersionFloor()), scan_(table.sessions()) {}

  bool IsFinished() const override { return !unread_version_floor_ && scan_.IsFinished(); }

  size_t ReadChunk(Time now, MutableBytes chunk) override {
    if (!unread_version_floor_) return scan_.ReadChunk(now, chunk);
    const VersionFloorRecord record = EncodeVersionFloor(*unread_version_floor_);
    unread_version_floor_.reset();
    std::copy(record.begin(), record.end(), chunk.begin());
    return record.size();
  }

 private:
  std::optional<MapVersion> unread_version_floor_;
  nat::SnapshotScan scan_;
};

}  // namespace

ReplicatedTable::ReplicatedTable(const nat::Settings& settings, Ipv4Prefix prefix, Random random,
                                 Time now, nat::FlowEventSink* flow_events)
    : sessions_(settings, prefix, std::move(random), now, *this, flow_events) {}

absl::Status ReplicatedTable::ApplyRecord(Time now, Bytes bytes) {
  if (bytes.size() == sizeof(RefusalRecord) && bytes.front() == kRefusalRecordType) {
    refused_packets_.Insert(LoadUnaligned<uint64_t>(&bytes[1]),
                            now + LoadUnaligned<Duration>(&bytes[kRefusalDurationOffset]));
    return absl::OkStatus();
  }
  if (bytes.empty() || bytes.front() != kVersionFloorRecordType) {
    return sessions_.ApplyRecord(now, bytes);
  }
  if (bytes.size() != sizeof(VersionFloorRecord)) {
    return MakeInvalidArgument("version floor record has {} bytes, expected {}", bytes.size(),
                               sizeof(VersionFloorRecord));
  }
  version_floor_ = std::max(version_floor_, Load32(&bytes[1]));
  return absl::OkStatus();
}

void ReplicatedTable::StartOwning(Time now, nat::Inheritance inheritance, Duration lease,
                                  replication::Log& log, SessionObserver& observer) {
  log_ = &log;
  observer_ = &observer;
  last_record_index_ = 0;
  sessions_.StartOwning(now, inheritance, lease);
}

void ReplicatedTable::StopOwning() {
  sessions_.StopOwning();
  log_ = nullptr;
  observer_ = nullptr;
}

void ReplicatedTable::RaiseVersionFloor(MapVersion version) {
  if (version <= version_floor_) return;
  version_floor_ = version;
  AppendRecord(EncodeVersionFloor(version));
}

void ReplicatedTable::RecordRefusal(Time now, const TransitPacket& packet, Time end_time) {
  const uint64_t fingerprint = ComputeFingerprint(packet);
  refused_packets_.Insert(fingerprint, end_time);
  if (end_time <= now || !log_->CanAdmit()) return;
  RefusalRecord record{kRefusalRecordType};
  StoreUnaligned(&record[1], fingerprint);
  StoreUnaligned(&record[kRefusalDurationOffset], end_time - now);
  log_->Append(record);
}

std::unique_ptr<replication::SnapshotReader> ReplicatedTable::StartSnapshot() const {
  return std::make_unique<TableSnapshotReader>(*this);
}

uint64_t ReplicatedTable::AppendRecord(Bytes record) {
  last_record_index_ = log_->Append(record);
  return last_record_index_;
}

void ReplicatedTable::HandleSessionConfirmed(Time now, nat::Session& session) {
  observer_->HandleSessionConfirmed(now, session);
}

void ReplicatedTable::HandleSessionRemoved(Time now, nat::SessionId id,
                                           const nat::Session& session) {
  if (observer_ != nullptr) observer_->HandleSessionRemoved(now, id, session.tenant);
}

}  // namespace shardnat::slice
