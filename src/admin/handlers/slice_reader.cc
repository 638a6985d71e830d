#include "admin/handlers/slice_reader.h"

#include "base/status.h"

namespace shardnat::admin {
namespace {

bool IsOwned(const shard::HostedSlice& hosted) {
  return hosted.replica().GetRole() == replication::Role::kOwner;
}

}  // namespace

absl::StatusOr<std::vector<SliceId>> ListOwnedSlices(server::ShardServer& node) {
  std::vector<SliceId> ids;
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(node.RunOnWorker(index, [&](shard::ShardWorker& worker, Time) {
      for (const auto& [id, hosted] : worker.GetSlices()) {
        if (IsOwned(*hosted)) ids.push_back(id);
      }
    }));
  }
  return ids;
}

absl::Status ReadOwnedSlice(server::ShardServer& node, SliceId id,
                            const std::function<void(const slice::Slice&, Time now)>& read) {
  bool is_owned = false;
  const auto read_if_owned = [&](shard::ShardWorker& worker, Time now) {
    const auto found = worker.GetSlices().find(id);
    is_owned = found != worker.GetSlices().end() && IsOwned(*found->second);
    if (is_owned) read(found->second->slice(), now);
  };
  RETURN_IF_ERROR(node.RunOnWorker(GetWorkerIndex(id, node.GetWorkerCount()), read_if_owned));
  if (is_owned) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "this shard does not own slice {}",
                   ToNumber(id));
}

absl::StatusOr<slice::SessionPage> ReadSessions(server::ShardServer& node, SliceId id,
                                                const slice::SessionFilter& filter,
                                                nat::SessionId cursor) {
  slice::SessionPage page;
  RETURN_IF_ERROR(ReadOwnedSlice(node, id, [&](const slice::Slice& slice, Time now) {
    page = slice.ListSessions(now, filter, cursor);
  }));
  return page;
}

}  // namespace shardnat::admin
