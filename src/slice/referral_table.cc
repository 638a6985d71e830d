#include "slice/referral_table.h"

#include <algorithm>

#include "slice/log_records.h"
#include "slice/ordered_scan.h"

namespace shardnat::slice {

class ReferralTable::Reader : public replication::SnapshotReader {
 public:
  explicit Reader(const ReferralTable& table) : table_(table) {}

  bool IsFinished() const override { return is_finished_; }

  size_t ReadChunk(Time /*now*/, MutableBytes chunk) override {
    proto::ReferralRecord record = table_.DescribeRecovery();
    const bool has_read_revocations =
        ScanMap(table_.last_revoked_ids_, revocation_cursor_, kMaxReferralsPerMessage,
                [&](SliceId slice, ReferralId id) {
                  EncodeReferral({slice, id}, *record.add_revocations());
                });
    is_finished_ = has_read_revocations &&
                   table_.Scan(cursor_, kMaxReferralsPerMessage - record.revocations_size(),
                               [&](const packet::FlowKey& flow, const Referral& referral) {
                                 EncodeReferral(flow, referral, *record.add_added());
                               });
    return WriteRecord(kReferralRecordType, record, chunk);
  }

 private:
  const ReferralTable& table_;
  std::optional<SliceId> revocation_cursor_;
  Cursor cursor_;
  bool is_finished_ = false;
};

const ReferralTable::Entry* ReferralTable::Find(const packet::FlowKey& flow) const {
  if (entries_.empty()) return nullptr;
  const auto found = entries_.find(flow);
  return found == entries_.end() ? nullptr : &found->second;
}

bool ReferralTable::Scan(
    Cursor& cursor, int max_count,
    absl::FunctionRef<void(const packet::FlowKey&, const Referral&)> visit) const {
  return ScanMap(entries_, cursor, max_count, [&](const packet::FlowKey& flow, const Entry& entry) {
    visit(flow, entry.referral);
  });
}

const ReferralTable::Entry& ReferralTable::Add(const packet::FlowKey& flow,
                                               const Referral& referral, replication::Log& log) {
  proto::ReferralRecord record;
  EncodeReferral(flow, referral, *record.add_added());
  return entries_[flow] = {referral, LogRecord(kReferralRecordType, record, log)};
}

void ReferralTable::AddForExistingSession(const packet::FlowKey& flow, const Referral& referral,
                                          replication::Log& log) {
  Add(flow, referral, log);
  entries_[flow].log_index = 0;
}

void ReferralTable::Remove(const packet::FlowKey& flow, const Referral& referral,
                           replication::Log& log) {
  const auto found = entries_.find(flow);
  if (found == entries_.end() || found->second.referral != referral) return;
  entries_.erase(found);
  proto::ReferralRecord record;
  EncodeFlow(flow, *record.add_removed());
  LogRecord(kReferralRecordType, record, log);
}

bool ReferralTable::HasRecovered(const packet::FlowKey& flow,
                                 const placement::PlacementMap* map) const {
  if (map == nullptr || HasRecovered(map->GetLastRemovalVersion())) return is_complete_;
  return HasRecovered(map->GetRemovalVersion(
      map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address)));
}

void ReferralTable::MarkLost(replication::Log& log) {
  is_complete_ = false;
  LogRecord(kReferralRecordType, DescribeRecovery(), log);
}

void ReferralTable::MarkRecovered(MapVersion removal_version, replication::Log& log) {
  is_complete_ = true;
  recovered_version_ = removal_version;
  LogRecord(kReferralRecordType, DescribeRecovery(), log);
}

proto::ReferralRecord ReferralTable::DescribeRecovery() const {
  proto::ReferralRecord record;
  record.set_is_complete(is_complete_);
  record.set_recovered_version(recovered_version_);
  return record;
}

void ReferralTable::Revoke(const Referral& referral, replication::Log& log) {
  RaiseRevokedId(referral);
  // Logged even if it is no change here, because the buddy may lack an earlier owner's record.
  proto::ReferralRecord record;
  EncodeReferral(referral, *record.add_revocations());
  LogRecord(kReferralRecordType, record, log);
}

void ReferralTable::RaiseRevokedId(const Referral& referral) {
  ReferralId& id = last_revoked_ids_[referral.slice];
  id = std::max(id, referral.id);
}

bool ReferralTable::IsRevoked(const Referral& referral) const {
  const auto found = last_revoked_ids_.find(referral.slice);
  return found != last_revoked_ids_.end() && referral.id <= found->second;
}

absl::Status ReferralTable::ApplyRecord(Bytes bytes) {
  proto::ReferralRecord record;
  RETURN_IF_ERROR(ParseRecord(bytes, record));
  for (const proto::Referral& added : record.added()) {
    entries_[DecodeFlow(added.flow())] = {DecodeReferral(added)};
  }
  for (const proto::Flow& flow : record.removed()) entries_.erase(DecodeFlow(flow));
  for (const proto::Referral& revoked : record.revocations()) {
    RaiseRevokedId(DecodeReferral(revoked));
  }
  if (record.has_is_complete()) is_complete_ = record.is_complete();
  recovered_version_ = std::max(recovered_version_, record.recovered_version());
  return absl::OkStatus();
}

std::unique_ptr<replication::SnapshotReader> ReferralTable::StartSnapshot() const {
  return std::make_unique<Reader>(*this);
}

}  // namespace shardnat::slice
