#include "usage/replicator.h"

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "base/status.h"
#include "os/clock.h"
#include "usage/holders.h"

namespace shardnat::usage {
namespace {

using nlohmann::json;

// A push waits this long for a shard, and longer for a large file. With kMaxPushAttemptCount, it
// keeps a silent shard from delaying the second copy by more than a few seconds.
constexpr Duration kPushTimeout = 1s;
constexpr Duration kPushTimePerByte = 200ns;
constexpr size_t kMaxPushAttemptCount = 3;
// For this long after a failed push, a shard is tried last.
constexpr Duration kPushFailurePenalty = 30s;
constexpr Duration kListTimeout = 2s;
constexpr Duration kFetchTimeout = 30s;
constexpr Duration kPullInterval = 30s;
// One other member is asked in each interval. It may have taken a push or been a holder before.
constexpr Duration kSearchInterval = 10s;

json EncodeFile(const FileName& name, const FileContent& content) {
  return {{"name", ToString(name)}, {"content", absl::Base64Escape(*content)}};
}

absl::StatusOr<FileName> ReadFileName(const json& text) {
  if (const auto name = ParseFileName(text.get<std::string>())) return *name;
  return MakeInvalidArgument("{:.100} is not the name of a usage file", text.dump());
}

}  // namespace

absl::StatusOr<json> Replicator::HandleRequest(const json& request) {
  if (request.at("shard") != shard_) return MakeFailedPrecondition("this is {}", ToString(shard_));
  const std::string operation = request.at("operation");
  if (operation == "push") {
    RETURN_IF_ERROR(AddEncodedFile(request));
    return json::object();
  }
  if (operation == "fetch") {
    ASSIGN_OR_RETURN(const FileName name, ReadFileName(request.at("name")));
    ASSIGN_OR_RETURN(const auto file, files_.ReadFile(name.id));
    return EncodeFile(file.first, file.second);
  }
  if (operation != "list") return MakeInvalidArgument("unknown operation {:.100}", operation);
  const std::set<ShardId> sources = request.at("sources");
  json names = json::array();
  for (const StoredFile& file : files_.ListFiles()) {
    if (!file.is_damaged && sources.contains(file.name.id.shard))
      names.push_back(ToString(file.name));
  }
  return json{{"names", std::move(names)}};
}

absl::Status Replicator::AddEncodedFile(const json& message) {
  ASSIGN_OR_RETURN(const FileName name, ReadFileName(message.at("name")));
  std::string content;
  if (!absl::Base64Unescape(message.at("content").get_ref<const std::string&>(), &content)) {
    return absl::InvalidArgumentError("content is not base64");
  }
  files_.Add(name, std::make_shared<const std::string>(std::move(content)));
  return files_.Save();
}

absl::StatusOr<json> Replicator::CallShard(const store::ClusterState& state, ShardId peer,
                                           json request, Duration timeout) const {
  request["shard"] = peer;
  absl::StatusOr<json> response =
      channel_.Call(state.registrations.Find(peer)->endpoint, std::move(request), timeout);
  if (response.ok()) return response;
  return MakeError(response.status().code(), "{}: {}", ToString(peer),
                   std::string(response.status().message()));
}

absl::Status Replicator::PushFile(Time now, const FileName& name, const FileContent& content) {
  const store::ClusterStatePointer state = get_state_();
  std::vector<ShardId> peers = RankHolders(*state, shard_);
  std::erase(peers, shard_);
  std::erase_if(push_failure_times_,
                [&](const auto& entry) { return now >= entry.second + kPushFailurePenalty; });
  std::stable_partition(peers.begin(), peers.end(),
                        [&](ShardId peer) { return !push_failure_times_.contains(peer); });
  peers.resize(std::min(peers.size(), kMaxPushAttemptCount));
  json request = EncodeFile(name, content);
  request["operation"] = "push";
  const Duration timeout = kPushTimeout + kPushTimePerByte * static_cast<int64_t>(content->size());
  absl::Status first_error;
  for (const ShardId peer : peers) {
    const absl::Status status = CallShard(*state, peer, request, timeout).status();
    if (status.ok()) return status;
    push_failure_times_[peer] = now;
    first_error.Update(status);
  }
  return first_error;
}

void Replicator::PullFiles(Time now, Minute first_retained_minute,
                           const std::stop_token& stop_token) {
  const store::ClusterStatePointer state = get_state_();
  std::set<ShardId> sources;
  std::map<ShardId, std::set<ShardId>> sources_by_partner;
  for (const auto& [source, registration] : state->registrations) {
    const std::vector<ShardId> holders = SelectHolders(*state, source);
    if (std::ranges::count(holders, shard_) == 0) continue;
    sources.insert(source);
    for (const ShardId holder : holders) {
      if (holder != shard_) sources_by_partner[holder].insert(source);
    }
  }
  if (sources_by_partner != sources_by_partner_) next_pull_times_.clear();
  sources_by_partner_ = std::move(sources_by_partner);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(synchronized_sources_, [&](ShardId source) { return !sources.contains(source); });
  }
  for (const auto& [partner, shared_sources] : sources_by_partner_) {
    if (now < next_pull_times_[partner] ||
        !PullFromShard(*state, partner, sources, first_retained_minute, stop_token).ok()) {
      continue;
    }
    next_pull_times_[partner] = now + kPullInterval;
    const std::lock_guard lock(mutex_);
    synchronized_sources_.insert(shared_sources.begin(), shared_sources.end());
  }
  std::vector<ShardId> others = RankHolders(*state, shard_);
  std::erase_if(others, [&](ShardId other) {
    return other == shard_ || sources_by_partner_.contains(other);
  });
  if (sources.empty() || others.empty() || now < next_search_time_) return;
  next_search_time_ = now + kSearchInterval;
  PullFromShard(*state, others[search_count_++ % others.size()], sources, first_retained_minute,
                stop_token)
      .IgnoreError();
}

absl::Status Replicator::PullFromShard(const store::ClusterState& state, ShardId peer,
                                       const std::set<ShardId>& sources,
                                       Minute first_retained_minute,
                                       const std::stop_token& stop_token) try {
  if (stop_token.stop_requested()) return absl::CancelledError();
  ASSIGN_OR_RETURN(
      const json listing,
      CallShard(state, peer, {{"operation", "list"}, {"sources", sources}}, kListTimeout));
  fetch_start_time_ = os::ReadClock();
  const absl::Cleanup end_fetching = [this] { fetch_start_time_ = kNever; };
  for (const json& text : listing.at("names")) {
    if (stop_token.stop_requested()) return absl::CancelledError();
    ASSIGN_OR_RETURN(const FileName name, ReadFileName(text));
    if (name.id.GetPeriod().end <= first_retained_minute || !files_.Lacks(name)) continue;
    ASSIGN_OR_RETURN(
        const json file,
        CallShard(state, peer, {{"operation", "fetch"}, {"name", text}}, kFetchTimeout));
    RETURN_IF_ERROR(AddEncodedFile(file));
  }
  return absl::OkStatus();
} catch (const json::exception& error) {
  return absl::InternalError(error.what());
}

std::set<ShardId> Replicator::GetSynchronizedSources() const {
  const std::lock_guard lock(mutex_);
  return synchronized_sources_;
}

}  // namespace shardnat::usage
