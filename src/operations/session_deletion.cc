#include "operations/session_deletion.h"

#include <fmt/format.h>

#include <mutex>

#include "base/status.h"
#include "operations/sessions.h"
#include "os/parallel.h"
#include "os/polling.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

constexpr Duration kDeletionRetryTimeout = 5s;
constexpr Duration kDeletionRetryInterval = 100ms;

absl::Status DeleteSliceSessions(OperatorClient& client, const store::SliceRecord& slice,
                                 const slice::SessionFilter& filter, SessionDeletion& deletion) {
  admin::Request request{"/v1/sessions/delete", MakeSessionQuery(filter)};
  request.body.update({{"slice", slice.id}, {"epoch", slice.epoch}, {"cursor", 0}});
  while (!request.body["cursor"].is_null()) {
    ASSIGN_OR_RETURN(const nlohmann::json reply,
                     client.CallNode(ToString(slice.owner.shard), request));
    deletion.deleted_count += reply.value("deleted_count", uint64_t{0});
    deletion.unconfirmed_count += reply.value("unconfirmed_count", uint64_t{0});
    request.body["cursor"] = reply.value("next_cursor", nlohmann::json());
  }
  return absl::OkStatus();
}

}  // namespace

nlohmann::json ToJson(const SessionDeletion& deletion) {
  nlohmann::json result{{"deleted_count", deletion.deleted_count}};
  if (deletion.unconfirmed_count != 0) result["unconfirmed_count"] = deletion.unconfirmed_count;
  if (deletion.is_lower_bound) result["is_lower_bound"] = true;
  return result;
}

absl::StatusOr<SessionDeletion> DeleteSessions(OperatorClient& client,
                                               const slice::SessionFilter& filter) {
  SessionDeletion total;
  std::mutex mutex;
  std::set<SliceId> finished_slices;
  const auto delete_in_other_slices = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const store::ClusterStatePointer state, client.ReadCheckedState());
    std::map<ShardId, std::vector<store::SliceRecord>> slices_by_owner;
    for (const auto& [id, slice] : state->slices) {
      if (!slice.removed && !IsUnstartedGroup(*state, slice) && !finished_slices.contains(id))
        slices_by_owner[slice.owner.shard].push_back(slice);
    }
    return os::RunInParallel(slices_by_owner.size(), [&](size_t index) {
      absl::Status status;
      for (const store::SliceRecord& slice :
           std::next(slices_by_owner.begin(), static_cast<int>(index))->second) {
        SessionDeletion deletion;
        const absl::Status result = DeleteSliceSessions(client, slice, filter, deletion);
        status.Update(result);
        const std::lock_guard lock(mutex);
        total.deleted_count += deletion.deleted_count;
        total.is_lower_bound |= !result.ok();
        if (!result.ok()) continue;  // The next attempt counts the ended sessions again.
        total.unconfirmed_count += deletion.unconfirmed_count;
        finished_slices.insert(slice.id);
      }
      return status;
    });
  };
  const absl::Status status = os::RetryWhileUnavailable(
      kDeletionRetryTimeout, kDeletionRetryInterval, delete_in_other_slices);
  if (status.ok()) return total;
  return MakeError(absl::StatusCode::kUnavailable,
                   "at least {} sessions were deleted, but more may be left: {}",
                   total.deleted_count, std::string(status.message()));
}

}  // namespace shardnat::operations
