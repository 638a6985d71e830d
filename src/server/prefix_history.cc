#include "server/prefix_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/status.h"
#include "os/file.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::server {
namespace {

constexpr std::string_view kTimeoutKey = "longest_timeout_ns";

Duration GetLongestTenantTimeout(const store::ClusterState& state) {
  Duration longest = store::GetLostTimeout(state);
  for (const auto& [id, tenant] : state.tenants) {
    const store::TenantSettings& settings = tenant.settings;
    for (const auto& timeout :
         {settings.tcp_established_timeout, settings.tcp_opening_timeout,
          settings.tcp_closed_timeout, settings.udp_timeout, settings.icmp_timeout}) {
      longest = std::max(longest, timeout.value_or(longest));
    }
  }
  return longest;
}

}  // namespace

absl::StatusOr<PrefixHistory> PrefixHistory::Load(const std::filesystem::path& directory) {
  PrefixHistory history;
  if (directory.empty()) return history;
  const std::filesystem::path& path = history.file_.emplace(directory / "used-prefix").GetPath();
  if (std::error_code error; !std::filesystem::exists(path, error)) return history;
  ASSIGN_OR_RETURN(const std::string content, os::ReadFile(path));
  std::istringstream fields(content);
  for (std::string prefix_text; fields >> prefix_text;) {
    if (int64_t timeout_ns = 0; prefix_text == kTimeoutKey && fields >> timeout_ns) {
      history.longest_timeout_ = Duration(timeout_ns);
      continue;
    }
    const absl::StatusOr<Ipv4Prefix> prefix = ParseIpv4Prefix(prefix_text);
    if (!prefix.ok() || !(fields >> history.epochs_[*prefix])) {
      return MakeFailedPrecondition(
          "{} is damaged: expected a prefix and an epoch on each line; delete the file",
          path.native());
    }
  }
  return history;
}

void PrefixHistory::CompleteRegistration(const store::ClusterState& state,
                                         store::ShardRegistration& registration) const {
  store::PrefixEpochs lost_slices = epochs_;
  for (const auto& [id, slice] : state.slices) {
    for (const Ipv4Prefix prefix : ListPrefixes(state, slice)) {
      const auto entry = lost_slices.find(prefix);
      if (entry != lost_slices.end() && entry->second <= slice.epoch) lost_slices.erase(entry);
    }
  }
  registration.lost_timeout =
      longest_timeout_ > GetLongestTenantTimeout(state) ? longest_timeout_ : Duration();
  registration.lost_slices = std::move(lost_slices);
}

absl::Status PrefixHistory::RecordSlices(const store::ClusterState& state) {
  if (!file_) return absl::OkStatus();
  store::PrefixEpochs epochs = epochs_;
  for (const auto& [id, slice] : state.slices) {
    for (const Ipv4Prefix prefix : ListPrefixes(state, slice)) {
      epochs[prefix] = std::max(epochs[prefix], slice.initial_epoch);
    }
  }
  Duration timeout = GetLongestTenantTimeout(state);
  // An etcd that awaits its repair may lack the tenants too.
  if (state.slices.size() == 0 || !state.repairs.empty())
    timeout = std::max(timeout, longest_timeout_);
  if (epochs == epochs_ && timeout == longest_timeout_) return absl::OkStatus();
  std::string content = fmt::format("{} {}\n", kTimeoutKey, timeout.count());
  for (const auto& [prefix, epoch] : epochs) {
    content += fmt::format("{} {}\n", ToString(prefix), epoch);
  }
  RETURN_IF_ERROR(file_->Write(content));
  epochs_ = std::move(epochs);
  longest_timeout_ = timeout;
  return absl::OkStatus();
}

}  // namespace shardnat::server
