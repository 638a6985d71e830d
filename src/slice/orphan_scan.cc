#include "slice/orphan_scan.h"

#include <algorithm>
#include <utility>

#include "absl/container/btree_map.h"

namespace shardnat::slice {
namespace {

constexpr nat::SessionId kSessionIdsPerStep = 512;
constexpr Duration kReportInterval = 1ms;

}  // namespace

Time OrphanScan::Poll(Time now) {
  if (std::exchange(version_, context_.map->version()) != context_.map->version()) {
    next_session_id_ = 0;
  } else if (now < next_step_time_) {
    return next_step_time_;
  }
  const bool has_reported = ReportNextOrphans();
  has_reported_in_pass_ |= has_reported;
  if (next_session_id_ < table_.sessions().GetIdLimit()) {
    return next_step_time_ = has_reported ? now + kReportInterval : now;
  }
  next_session_id_ = 0;
  const bool has_orphans = std::exchange(has_reported_in_pass_, false);
  return next_step_time_ = has_orphans ? now + context_.settings.release_scan_interval : kNever;
}

bool OrphanScan::ReportNextOrphans() {
  const placement::PlacementMap& map = *context_.map;
  const nat::SessionStore& sessions = table_.sessions();
  const nat::SessionId end = std::min(next_session_id_ + kSessionIdsPerStep, sessions.GetIdLimit());
  absl::btree_map<SliceId, proto::OverflowMessage> messages;  // By home.
  for (; next_session_id_ < end; ++next_session_id_) {
    const nat::Session* session = sessions.GetSession(next_session_id_);
    if (session == nullptr || session->referrer == nat::kNoReferrer ||
        map.FindSlice(session->referrer) != nullptr) {
      continue;
    }
    const packet::FlowKey flow = session->GetFlow();
    const SliceId home =
        map.GetHome(map.GetBucket(flow.tenant, flow.inside.address, flow.remote.address));
    if (home == context_.id) continue;
    proto::OverflowMessage& message = messages[home];
    if (message.orphans().flows_size() == 2 * kMaxReferralsPerMessage) {
      SendOverflowMessage(context_, home, std::exchange(message, {}));
    }
    EncodeFlow(flow, *message.mutable_orphans()->add_flows());
  }
  for (const auto& [home, message] : messages) SendOverflowMessage(context_, home, message);
  return !messages.empty();
}

}  // namespace shardnat::slice
