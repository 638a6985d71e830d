#include "shard/store_relay.h"

#include <algorithm>

#include "replication/buddy_order.h"
#include "replication/environment.h"
#include "store/keys.h"

namespace shardnat::shard {
namespace {

constexpr Duration kProbeInterval = 1s;
// The time that the store has to answer before a peer is asked, and the least time between the
// starts of two attempts.
constexpr Duration kAttemptInterval = 100ms;
constexpr Duration kLinkTimeout = 100ms;
// A slow store extends it to a multiple of the last answer's latency.
constexpr Duration kMinAnswerTimeout = 500ms;
constexpr int kLatencyMargin = 3;
// Bounds the links that a worker opens while no shard reaches the store.
constexpr size_t kMaxPeerCount = 8;
constexpr size_t kMaxPeerRequestCount = 256;
constexpr SliceId kSliceOfWorkerZero{0};

// Whether `write` is a slice record whose generation `state` shows to be taken by another record.
bool IsSuperseded(const store::Transaction::Write& write, const store::ClusterState& state) {
  if (!write.key.starts_with(store::kSliceKeyPrefix)) return false;
  const auto record = store::DecodeSliceRecord({write.key, write.value});
  const store::SliceRecord* known = record.ok() ? state.slices.Find(record->id) : nullptr;
  return known != nullptr && known->generation >= record->generation &&
         store::EncodeRecord(*known).value != write.value;
}

}  // namespace

StoreRelay::StoreRelay(store::ReplicaId self, int worker_index, store::StoreClient& store,
                       wire::LinkSet& links, PeerLinks& peers, ResultHandler handle_result)
    : self_(self),
      store_(store),
      links_(links),
      peers_(peers),
      handle_result_(std::move(handle_result)),
      probes_store_(worker_index == 0) {}

store::RequestId StoreRelay::Submit(store::Transaction transaction) {
  const store::RequestId id = store_.Submit(transaction);
  Request& request = requests_[id];
  request.read_count = transaction.reads.size();
  request.message = EncodeStoreRelayMessage({self_.incarnation, id, std::move(transaction)});
  if (request.message.size() > replication::kMaxMessageSize) request.message.clear();
  return id;
}

void StoreRelay::HandleStoreResult(store::RequestId id, const store::TransactionResult& result) {
  const bool is_answered = result.outcome != store::Outcome::kUnknown;
  access_ = {is_answered, is_answered ? std::nullopt : access_.relay_shard};
  if (const auto peer_request = peer_requests_.extract(id)) {
    return AnswerPeer(peer_request.mapped(), result);
  }
  const auto request = requests_.find(id);
  if (request == requests_.end()) return;
  request->second.has_failed_directly = true;
  if (!is_answered) return;
  FinishRequest(id, result);
}

void StoreRelay::FinishRequest(store::RequestId id, const store::TransactionResult& result) {
  requests_.erase(id);
  for (const store::KeyValue& entry : result.reads) {
    if (entry.revision == 0 || !entry.key.starts_with(store::kRegistrationKeyPrefix)) continue;
    const auto registration = store::DecodeShardRegistration(entry);
    if (registration.ok()) peers_.LearnRegistration(*registration);
  }
  handle_result_(id, result);
}

bool StoreRelay::HandleMessage(wire::Link& link, Bytes bytes) {
  std::optional<StoreRelayMessage> message = ParseStoreRelayMessage(bytes);
  if (!message) return false;
  if (auto* transaction = std::get_if<store::Transaction>(&message->body)) {
    HandlePeerRequest({link.GetPeer(), message->incarnation, message->request_id},
                      std::move(*transaction));
  } else if (message->incarnation == self_.incarnation) {
    HandleRelayedResult(static_cast<ShardId>(link.GetPeer().node), message->request_id,
                        std::get<store::TransactionResult>(message->body));
  }
  return true;
}

void StoreRelay::HandlePeerRequest(const PeerRequest& request, store::Transaction transaction) {
  if (!access_.is_direct || peer_requests_.size() >= kMaxPeerRequestCount) {
    return AnswerPeer(request, {});
  }
  peer_requests_.emplace(store_.Submit(std::move(transaction)), request);
}

void StoreRelay::AnswerPeer(const PeerRequest& request, const store::TransactionResult& result) {
  const std::string message = EncodeStoreRelayMessage({request.incarnation, request.id, result});
  wire::Link* link = links_.FindLink(request.peer);
  if (link == nullptr || message.size() > replication::kMaxMessageSize) return;
  link->SendMessage(wire::FrameType::kStoreRelay, AsBytes(message));
}

void StoreRelay::HandleRelayedResult(ShardId shard, store::RequestId id,
                                     const store::TransactionResult& result) {
  const auto send_time = send_times_.extract({id, shard});
  if (send_time && result.outcome != store::Outcome::kUnknown)
    answered_send_time_ = send_time.mapped();
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return;
  Request& request = entry->second;
  if (result.outcome == store::Outcome::kUnknown || result.reads.size() != request.read_count) {
    if (request.attempt && request.attempt->shard == shard) FailAttempt(request);
    return;
  }
  if (!access_.is_direct) access_.relay_shard = shard;
  FinishRequest(id, result);
}

// A peer can restart with another address or worker count while this worker's watch is cut. One
// read suffices to notice that cut.
void StoreRelay::ReadPeerRegistrations(const store::ClusterState& state) {
  for (const ShardId shard : peers_.ListUnconfirmedPeers(state)) RequestRegistration(shard);
  for (const ShardId shard : std::exchange(requested_registrations_, {})) {
    Submit({.reads = {store::GetRegistrationKey(shard)}});
    if (!access_.relay_shard) break;
  }
}

Time StoreRelay::Poll(Time now, const store::ClusterState& state) {
  if (answered_send_time_) relay_latency_ = now - *std::exchange(answered_send_time_, std::nullopt);
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    if (probes_store_) Submit({.reads = {store::GetIntentKey(self_.shard)}});
    ReadPeerRegistrations(state);
  }
  Time deadline = next_probe_time_;
  std::vector<store::RequestId> failed_ids;
  for (auto& [id, request] : requests_) {
    const auto has_failed = [&request = request] {
      return request.has_failed_directly && request.has_failed_attempt && !request.attempt;
    };
    if (!has_failed()) deadline = std::min(deadline, DriveAttempt(now, state, id, request));
    if (has_failed()) failed_ids.push_back(id);
  }
  for (const store::RequestId id : failed_ids) {
    requests_.erase(id);
    handle_result_(id, {});
  }
  return failed_ids.empty() ? deadline : now;
}

Time StoreRelay::DriveAttempt(Time now, const store::ClusterState& state, store::RequestId id,
                              Request& request) {
  if (!request.attempt) {
    if (!request.next_attempt_time) {
      request.next_attempt_time = access_.is_direct ? now + kAttemptInterval : now;
    }
    if (now < *request.next_attempt_time && !request.has_failed_directly) {
      return *request.next_attempt_time;
    }
    request.next_attempt_time = now + kAttemptInterval;
    if (!selected_peer_) selected_peer_ = SelectPeer(state);
    if (!selected_peer_ || request.message.empty()) {
      request.has_failed_attempt = true;
      return kNever;
    }
    request.attempt = {*selected_peer_, now + kLinkTimeout};
  }

  Attempt& attempt = *request.attempt;
  wire::Link* link = peers_.UseLink(now, state, attempt.shard, kSliceOfWorkerZero);
  const bool is_up = link != nullptr && link->IsUp();
  if (is_up && !attempt.is_sent) {
    DropSupersededWrites(state, request);
    link->SendMessage(wire::FrameType::kStoreRelay, AsBytes(request.message));
    const Duration timeout = std::max(kMinAnswerTimeout, kLatencyMargin * relay_latency_);
    attempt = {attempt.shard, now + timeout, /*is_sent=*/true};
    send_times_[{id, attempt.shard}] = now;
    if (send_times_.size() > kMaxPeerRequestCount) send_times_.erase(send_times_.begin());
  }
  if (now < attempt.deadline && (is_up || !attempt.is_sent)) return attempt.deadline;
  FailAttempt(request);
  return std::max(now, *request.next_attempt_time);
}

// Their conditions have failed for good, unless the store is restored from a backup. They would
// then apply, although this shard knows better. The reads still answer the request.
void StoreRelay::DropSupersededWrites(const store::ClusterState& state, Request& request) {
  StoreRelayMessage message = ParseStoreRelayMessage(AsBytes(request.message)).value();
  auto& transaction = std::get<store::Transaction>(message.body);
  if (std::ranges::none_of(transaction.writes,
                           [&](const auto& write) { return IsSuperseded(write, state); })) {
    return;
  }
  transaction = {.reads = std::move(transaction.reads)};
  request.message = EncodeStoreRelayMessage(message);
}

// The first candidates for buddy are in other failure domains, and their links are often open.
std::optional<ShardId> StoreRelay::SelectPeer(const store::ClusterState& state) const {
  const auto candidates = replication::ListBuddyCandidates(state, self_.shard, /*rotation=*/0);
  if (candidates.empty()) return std::nullopt;
  return candidates[failed_peer_count_ % std::min(candidates.size(), kMaxPeerCount)].replica.shard;
}

void StoreRelay::FailAttempt(Request& request) {
  const ShardId shard = std::exchange(request.attempt, std::nullopt)->shard;
  request.has_failed_attempt = true;
  if (access_.relay_shard == shard) access_.relay_shard.reset();
  if (selected_peer_ != shard) return;
  selected_peer_.reset();
  ++failed_peer_count_;
}

}  // namespace shardnat::shard
