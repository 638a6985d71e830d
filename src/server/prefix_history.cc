#include "server/prefix_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/status.h"
#include "os/file.h"

namespace shardnat::server {

absl::StatusOr<PrefixHistory> PrefixHistory::Load(const std::filesystem::path& directory) {
  PrefixHistory history;
  if (directory.empty()) return history;
  const std::filesystem::path& path = history.file_.emplace(directory / "used-prefix").GetPath();
  if (std::error_code error; !std::filesystem::exists(path, error)) return history;
  ASSIGN_OR_RETURN(const std::string content, os::ReadFile(path));
  std::istringstream fields(content);
  for (std::string prefix_text; fields >> prefix_text;) {
    const absl::StatusOr<Ipv4Prefix> prefix = ParseIpv4Prefix(prefix_text);
    if (!prefix.ok() || !(fields >> history.epochs_[*prefix])) {
      return MakeFailedPrecondition(
          "{} is damaged: expected a prefix and an epoch on each line; delete the file",
          path.native());
    }
  }
  return history;
}

store::PrefixEpochs PrefixHistory::ListLostSlices(const store::ClusterState& state) const {
  store::PrefixEpochs lost_slices = epochs_;
  for (const auto& [id, slice] : state.slices) {
    const auto entry = lost_slices.find(slice.prefix);
    if (entry != lost_slices.end() && entry->second <= slice.epoch) lost_slices.erase(entry);
  }
  return lost_slices;
}

absl::Status PrefixHistory::RecordSlices(const store::ClusterState& state) {
  if (!file_) return absl::OkStatus();
  store::PrefixEpochs epochs = epochs_;
  for (const auto& [id, slice] : state.slices) {
    epochs[slice.prefix] = std::max(epochs[slice.prefix], slice.initial_epoch);
  }
  if (epochs == epochs_) return absl::OkStatus();
  std::string content;
  for (const auto& [prefix, epoch] : epochs) {
    content += fmt::format("{} {}\n", ToString(prefix), epoch);
  }
  RETURN_IF_ERROR(file_->Write(content));
  epochs_ = std::move(epochs);
  return absl::OkStatus();
}

}  // namespace shardnat::server
