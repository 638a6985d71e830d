#include "usage/replicator.h"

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
constexpr Duration kListRetryInterval = 1s;
constexpr Duration kFetchRetryInterval = 5s;  // A full disk refuses each file after its transfer.
// A periodic pull that fetches for longer has found more than the files of the last seconds.
constexpr Duration kMaxRoutineFetchTime = 3s;
// One other member is asked in each interval. It may have taken a push or been a holder before.
constexpr Duration kSearchInterval = 10s;

json EncodeFile(const FileName& name, const FileContent& content) {
  return {{"name", ToString(name)}, {"content", absl::Base64Escape(*content)}};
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
  if (operation == "ledger") return json{{"ledger", ledger_.GetText()}};
  if (operation == "list") return HandleListRequest(request);
  return MakeInvalidArgument("unknown operation {:.100}", operation);
}

absl::StatusOr<json> Replicator::HandleListRequest(const json& request) {
  if (request.contains("process_id")) {
    const ShardId peer = request.at("sender");
    const uint64_t process_id = request.at("process_id");
    const std::lock_guard lock(mutex_);
    // Its disk may have returned with further files, or lost one that a partner alone has now.
    if (std::exchange(peer_process_ids_[peer], process_id) != process_id) {
      ForgetComparison(peer);
      for (const auto& [partner, sources] : duties_.sources_by_partner) ForgetComparison(partner);
    }
  }
  const std::set<ShardId> sources = request.at("sources");
  json response = {{"names", json::array()}, {"ledger_sequence", ledger_.GetSequence()}};
  for (const auto& [name, is_damaged] : files_.ListFiles()) {
    if (is_damaged || !sources.contains(name.id.shard)) continue;
    // A shard of 0.7.0 refuses pinned names.
    response[name.id.IsPinned() ? "pinned_names" : "names"].push_back(ToString(name));
  }
  return response;
}

absl::Status Replicator::AddEncodedFile(const json& message) {
  ASSIGN_OR_RETURN(const FileName name, ReadFileName(message.at("name")));
  std::string content;
  if (!absl::Base64Unescape(message.at("content").get_ref<const std::string&>(), &content)) {
    return absl::InvalidArgumentError("content is not base64");
  }
  return files_.AddSavedFile(name, std::make_shared<const std::string>(std::move(content)));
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
  std::vector<ShardId> peers = RankHolders(*state, name.id.shard);
  std::erase(peers, shard_);
  std::unique_lock lock(mutex_);
  std::erase_if(push_failure_times_,
                [&](const auto& entry) { return now >= entry.second + kPushFailurePenalty; });
  std::stable_partition(peers.begin(), peers.end(),
                        [&](ShardId peer) { return !push_failure_times_.contains(peer); });
  lock.unlock();
  peers.resize(std::min(peers.size(), kMaxPushAttemptCount));
  json request = EncodeFile(name, content);
  request["operation"] = "push";
  const Duration timeout = kPushTimeout + kPushTimePerByte * static_cast<int64_t>(content->size());
  absl::Status first_error;
  for (const ShardId peer : peers) {
    const absl::Status status = CallShard(*state, peer, request, timeout).status();
    if (status.ok()) return status;
    const std::lock_guard failure_lock(mutex_);
    push_failure_times_[peer] = now;
    first_error.Update(status);
  }
  return first_error;
}

void Replicator::UpdateDuties(const store::ClusterStatePointer& state) {
  const store::ClusterStatePointer previous = std::exchange(duties_state_, state);
  if (previous != nullptr && state->registrations.SharesStorageWith(previous->registrations) &&
      state->intents.SharesStorageWith(previous->intents)) {
    return;
  }
  Duties duties = {.peers = RankHolders(*state, shard_)};
  std::erase(duties.peers, shard_);
  for (const auto& [source, registration] : state->registrations) {
    const std::vector<ShardId> holders = SelectHolders(*state, source);
    if (std::ranges::count(holders, shard_) == 0) continue;
    duties.sources.insert(source);
    for (const ShardId holder : holders) {
      if (holder != shard_) duties.sources_by_partner[holder].insert(source);
    }
  }
  if (duties.sources_by_partner != duties_.sources_by_partner) {
    for (const ShardId peer : duties.peers) ForgetComparison(peer);
  }
  std::erase_if(synchronized_sources_,
                [&](ShardId source) { return !duties.sources.contains(source); });
  if (duties.sources.empty()) duties.peers.clear();
  duties_ = std::move(duties);
}

void Replicator::ForgetComparison(ShardId peer) {
  compared_peers_.erase(peer);
  invalidated_peers_.insert(peer);
  next_pull_times_.erase(peer);
}

void Replicator::RepeatComparisons() {
  const std::lock_guard lock(mutex_);
  for (const ShardId peer : duties_.peers) ForgetComparison(peer);
}

bool Replicator::IsCatchingUp(Time now) {
  const std::lock_guard lock(mutex_);
  UpdateDuties(get_state_());
  return fetch_start_time_.load() < now - kMaxRoutineFetchTime ||
         !std::ranges::all_of(duties_.peers,
                              [&](ShardId peer) { return compared_peers_.contains(peer); });
}

void Replicator::PullFiles(Time now, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const store::ClusterStatePointer state = get_state_();
  UpdateDuties(state);
  const Duties duties = duties_;
  std::vector<ShardId> peers = duties.peers;
  const auto is_partner = [&](ShardId peer) { return duties.sources_by_partner.contains(peer); };
  const std::span others(std::stable_partition(peers.begin(), peers.end(), is_partner),
                         peers.end());
  if (!others.empty() && now >= next_search_time_) {
    next_search_time_ = now + kSearchInterval;
    next_pull_times_.erase(others[search_count_++ % others.size()]);
  }
  for (const ShardId peer : peers) {
    if (now < next_pull_times_[peer]) continue;
    invalidated_peers_.erase(peer);
    lock.unlock();
    const absl::Status status = PullFromShard(*state, peer, duties.sources, stop_token);
    const bool has_fetch_failed = fetch_start_time_.load() != kNever && !status.ok();
    lock.lock();
    fetch_start_time_ = kNever;
    if (invalidated_peers_.contains(peer)) continue;
    const auto shared_sources = duties.sources_by_partner.find(peer);
    const bool is_partner = shared_sources != duties.sources_by_partner.end();
    if (status.ok()) {
      compared_peers_.insert(peer);
      if (is_partner) {
        synchronized_sources_.insert(shared_sources->second.begin(), shared_sources->second.end());
      }
    } else if (has_fetch_failed) {
      compared_peers_.erase(peer);
    }
    next_pull_times_[peer] = has_fetch_failed ? now + kFetchRetryInterval
                             : !is_partner && compared_peers_.contains(peer)
                                 ? kNever
                                 : now + (status.ok() ? kPullInterval : kListRetryInterval);
  }
}

absl::Status Replicator::PullFromShard(const store::ClusterState& state, ShardId peer,
                                       const std::set<ShardId>& sources,
                                       const std::stop_token& stop_token) try {
  if (stop_token.stop_requested()) return absl::CancelledError();
  // A surplus copy is repaired too, because its damage may mean a lost count.
  std::set<ShardId> listed_sources = sources;
  std::set<FileId> damaged_ids;
  for (const auto& [name, is_damaged] : files_.ListFiles()) {
    if (!is_damaged) continue;
    listed_sources.insert(name.id.shard);
    damaged_ids.insert({name.id, name.id.GetHourFile()});
  }
  ASSIGN_OR_RETURN(const json listing, CallShard(state, peer,
                                                 {{"operation", "list"},
                                                  {"sources", listed_sources},
                                                  {"sender", shard_},
                                                  {"process_id", process_id_}},
                                                 kListTimeout));
  fetch_start_time_ = os::ReadClock();
  if (listing.value("ledger_sequence", uint64_t{0}) > ledger_.GetSequence()) {
    ASSIGN_OR_RETURN(const json response,
                     CallShard(state, peer, {{"operation", "ledger"}}, kFetchTimeout));
    RETURN_IF_ERROR(ledger_.Store(response.at("ledger")));
  }
  for (const char* key : {"names", "pinned_names"}) {
    for (const json& text : listing.value(key, json::array())) {
      if (stop_token.stop_requested()) return absl::CancelledError();
      ASSIGN_OR_RETURN(const FileName name, ReadFileName(text));
      const bool is_required = sources.contains(name.id.shard) && !files_.HasExpired(name.id);
      if (!(is_required || damaged_ids.contains(name.id)) || !files_.Lacks(name)) continue;
      ASSIGN_OR_RETURN(
          const json file,
          CallShard(state, peer, {{"operation", "fetch"}, {"name", text}}, kFetchTimeout));
      RETURN_IF_ERROR(AddEncodedFile(file));
    }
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
