#include "server/prefix_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/status.h"
#include "os/file.h"
#include "store/queries.h"

namespace shardnat::server {

absl::StatusOr<PrefixHistory> PrefixHistory::Load(const std::filesystem::path& directory,
                                                  ShardId shard, Ipv4Prefix prefix) {
  PrefixHistory history;
  history.shard_ = shard;
  history.prefix_ = prefix;
  if (directory.empty()) return history;
  history.path_ = directory / "used-prefix";
  if (std::error_code error; !std::filesystem::exists(history.path_, error)) return history;
  ASSIGN_OR_RETURN(const std::string content, os::ReadFile(history.path_));
  std::istringstream fields(content);
  std::string prefix_text;
  Epoch epoch = 0;
  fields >> prefix_text >> epoch;
  const absl::StatusOr<Ipv4Prefix> used_prefix = ParseIpv4Prefix(prefix_text);
  if (fields.fail() || !used_prefix.ok()) {
    return MakeFailedPrecondition("{} is damaged: expected a prefix and an epoch; delete the file",
                                  history.path_.native());
  }
  if (used_prefix->Overlaps(prefix)) history.used_epoch_ = epoch;
  return history;
}

absl::Status PrefixHistory::RecordSlices(const store::ClusterState& state) {
  Epoch epoch = 0;
  for (const store::SliceRecord& slice : store::GetNativeSlices(state, shard_)) {
    epoch = std::max(epoch, slice.initial_epoch);
  }
  if (path_.empty() || epoch <= used_epoch_) return absl::OkStatus();
  RETURN_IF_ERROR(os::WriteFileAtomically(path_, fmt::format("{} {}\n", ToString(prefix_), epoch)));
  used_epoch_ = epoch;
  return absl::OkStatus();
}

}  // namespace shardnat::server
