#include "slice/referral_target.h"

#include <algorithm>
#include <utility>

namespace shardnat::slice {
namespace {

constexpr size_t kMaxWaitingAnswerCount = 1024;
constexpr nat::SessionId kMaxSessionIdsPerPage = 2048;

bool IsOrphanFor(SliceId slice, const nat::Session& session, const placement::PlacementMap& map) {
  if (session.referrer == nat::kNoReferrer || map.FindSlice(session.referrer) != nullptr) {
    return false;
  }
  const placement::Bucket bucket =
      map.GetBucket(session.tenant, session.inside_address, session.remote_address);
  if (map.GetHome(bucket) == slice) return true;
  // After a later change of the map, any previous holder may have been the home at the removal.
  return map.version() > map.GetRemovalVersion(bucket) &&
         std::ranges::count(map.GetPreviousHolders(bucket), slice) > 0;
}

}  // namespace

bool ReferralTarget::CanAnswer() const {
  return log_.HasBuddy() && answers_.size() < kMaxWaitingAnswerCount;
}

void ReferralTarget::CheckReferrals(SliceId referrer, const proto::ReferralList& list) {
  if (!CanAnswer() || list.referrals_size() > kMaxReferralsPerMessage) return;
  proto::OverflowMessage answer;
  ReferralId last_id;
  for (const proto::Referral& referral : list.referrals()) {
    const packet::FlowKey flow = DecodeFlow(referral.flow());
    if (table_.sessions().FindByFlow(flow) != nullptr) continue;
    *answer.mutable_revoked_referrals()->add_referrals() = referral;
    last_id = std::max(last_id, DecodeReferral(referral).id);
  }
  if (!answer.has_revoked_referrals()) return;
  table_.referrals().Revoke({referrer, last_id}, log_);
  SendAfterBarrier(referrer, std::move(answer));
}

void ReferralTarget::AnswerRecoveryRequest(SliceId referrer,
                                           const proto::RecoveryRequest& request) {
  if (!CanAnswer()) return;
  const bool needs_orphans = request.removal_version() != 0;
  const MapVersion min_version = std::max(request.removal_version(), table_.GetVersionFloor());
  if (needs_orphans && placement::GetVersion(context_.map) < min_version) {
    return context_.output.RequestMap(min_version);
  }
  table_.referrals().Revoke({referrer, {request.referrer_epoch(), /*sequence=*/0}}, log_);
  proto::OverflowMessage answer;
  proto::RecoveryPage& page = *answer.mutable_recovery_page();
  *page.mutable_request() = request;
  page.set_version_floor(table_.GetVersionFloor());

  const nat::SessionStore& sessions = table_.sessions();
  // Another owner's sessions had other ids.
  nat::SessionId id = request.cursor().epoch() == epoch_ ? request.cursor().session_id() : 0;
  const nat::SessionId end = std::min(id + kMaxSessionIdsPerPage, sessions.GetIdLimit());
  for (; id < end && page.flows_size() + page.orphans_size() < 2 * kMaxReferralsPerMessage; ++id) {
    const nat::Session* session = sessions.GetSession(id);
    if (session == nullptr) continue;
    if (session->referrer == referrer && !request.needs_only_orphans()) {
      EncodeFlow(session->GetFlow(), *page.add_flows());
    } else if (needs_orphans && IsOrphanFor(referrer, *session, *context_.map)) {
      EncodeFlow(session->GetFlow(), *page.add_orphans());
    }
  }
  if (id < sessions.GetIdLimit()) {
    page.mutable_next_cursor()->set_epoch(epoch_);
    page.mutable_next_cursor()->set_session_id(id);
  }
  SendAfterBarrier(referrer, std::move(answer));
}

void ReferralTarget::SendAfterBarrier(SliceId destination, proto::OverflowMessage message) {
  answers_.push_back({log_.AppendBarrier(), destination, std::move(message)});
}

void ReferralTarget::HandleCommit(replication::LogIndex commit_index) {
  for (; !answers_.empty() && answers_.front().barrier <= commit_index; answers_.pop_front()) {
    SendOverflowMessage(context_, answers_.front().destination, answers_.front().message);
  }
}

}  // namespace shardnat::slice
