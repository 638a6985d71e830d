#pragma once

#include <memory>
#include <optional>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "replication/replicated_state.h"
#include "slice/referral.h"

namespace shardnat::slice {

// One replica of the referrals that a slice has made, and of its revocations of other slices'
// referrals. The methods that take a `log` are the owner's, and log their change.
//
// After a takeover two replicas may differ in uncommitted changes, and none needs to be reverted:
// a referral permits a new session only under the owner that committed it, and is removed only
// after its revocation.
class ReferralTable {
 public:
  struct Entry {
    Referral referral;
    replication::LogIndex log_index = 0;  // 0 unless Add() on this replica made the entry.
  };
  // The last flow that a scan has visited. It stays valid across every change.
  using Cursor = std::optional<packet::FlowKey>;

  // Returns null if `flow` has no referral. The result is valid until the next change.
  const Entry* Find(const packet::FlowKey& flow) const;
  size_t GetCount() const { return entries_.size(); }
  // Visits at most `max_count` referrals after `cursor`. Returns whether none remains.
  bool Scan(Cursor& cursor, int max_count,
            absl::FunctionRef<void(const packet::FlowKey&, const Referral&)> visit) const;

  // Replaces any referral of `flow`.
  const Entry& Add(const packet::FlowKey& flow, const Referral& referral, replication::Log& log);
  // Like Add(), but the referral permits no new session.
  void AddForExistingSession(const packet::FlowKey& flow, const Referral& referral,
                             replication::Log& log);
  // Has no effect unless `referral` is still that of `flow`.
  void Remove(const packet::FlowKey& flow, const Referral& referral, replication::Log& log);

  // False from a reset, which loses the referrals, until their targets have listed them again.
  bool IsComplete() const { return is_complete_; }
  // Whether the table also replaces the referrals that were lost up to `removal_version`. See
  // PlacementMap::GetRemovalVersion().
  bool HasRecovered(MapVersion removal_version) const {
    return is_complete_ && removal_version <= recovered_version_;
  }
  // The same for the bucket of `flow`. `map` may be null.
  bool HasRecovered(const packet::FlowKey& flow, const placement::PlacementMap* map) const;
  void MarkLost(replication::Log& log);
  void MarkRecovered(MapVersion removal_version, replication::Log& log);

  // Revokes `referral` and every earlier one of the same referrer.
  void Revoke(const Referral& referral, replication::Log& log);
  bool IsRevoked(const Referral& referral) const;

  // `bytes` are a log record or a snapshot chunk of kReferralRecordType.
  absl::Status ApplyRecord(Bytes bytes);
  std::unique_ptr<replication::SnapshotReader> StartSnapshot() const;

 private:
  class Reader;

  void RaiseRevokedId(const Referral& referral);
  proto::ReferralRecord DescribeRecovery() const;

  absl::btree_map<packet::FlowKey, Entry> entries_;
  absl::btree_map<SliceId, ReferralId> last_revoked_ids_;  // By referrer.
  bool is_complete_ = true;
  MapVersion recovered_version_ = 0;
};

}  // namespace shardnat::slice
