#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "shard/peer_links.h"
#include "shard/shard_status.h"
#include "shard/store_relay_message.h"

namespace shardnat::shard {

// A worker's store client. It submits each transaction directly, and also through another shard if
// the store does not answer at once. It does the same service for other shards.
//
// A transaction can so arrive twice, and its writes must falsify its conditions. One that does not
// fit in a frame is not relayed.
class StoreRelay final : public store::StoreClient {
 public:
  using ResultHandler = std::function<void(store::RequestId, const store::TransactionResult&)>;

  // `handle_result` gets the results of Submit(). Only worker 0 of a shard is asked to relay, and
  // only that worker probes the store.
  StoreRelay(store::ReplicaId self, int worker_index, store::StoreClient& store,
             wire::LinkSet& links, PeerLinks& peers, ResultHandler handle_result);

  store::RequestId Submit(store::Transaction transaction) override;

  // Takes the result of any request to `store`. Each shows whether the store is reachable.
  void HandleStoreResult(store::RequestId id, const store::TransactionResult& result);
  // Takes the body of a kStoreRelay frame. Returns false if it is malformed.
  bool HandleMessage(wire::Link& link, Bytes bytes);

  // Has the registration of `shard` read within a second, as that of a peer whose link is down.
  void RequestRegistration(ShardId shard) { requested_registrations_.insert(shard); }

  // Must follow the iteration's calls of Submit(). Returns the time of the next call.
  Time Poll(Time now, const store::ClusterState& state);

  const StoreAccess& access() const { return access_; }

 private:
  struct Attempt {
    ShardId shard{};
    Time deadline;
    bool is_sent = false;  // Otherwise it waits for the link.
  };
  // One of this worker's own. It ends with the first answer, or once the direct submission and one
  // attempt through a peer have both failed.
  struct Request {
    std::string message;  // Empty if it cannot be relayed.
    size_t read_count = 0;
    bool has_failed_directly = false;
    bool has_failed_attempt = false;
    std::optional<Time> next_attempt_time;  // Nothing before the first Poll().
    std::optional<Attempt> attempt;
  };
  struct PeerRequest {
    wire::PeerId peer;
    Incarnation incarnation = 0;
    store::RequestId id{};
  };

  void FinishRequest(store::RequestId id, const store::TransactionResult& result);
  void ReadPeerRegistrations(const store::ClusterState& state);
  void HandlePeerRequest(const PeerRequest& request, store::Transaction transaction);
  void AnswerPeer(const PeerRequest& request, const store::TransactionResult& result);
  void HandleRelayedResult(ShardId shard, store::RequestId id,
                           const store::TransactionResult& result);
  // Starts, continues or abandons the attempt of `request`. Returns the time of the next call.
  Time DriveAttempt(Time now, const store::ClusterState& state, store::RequestId id,
                    Request& request);
  std::optional<ShardId> SelectPeer(const store::ClusterState& state) const;
  static void DropSupersededWrites(const store::ClusterState& state, Request& request);
  void FailAttempt(Request& request);

  const store::ReplicaId self_;
  store::StoreClient& store_;
  wire::LinkSet& links_;
  PeerLinks& peers_;
  const ResultHandler handle_result_;
  const bool probes_store_;

  std::map<store::RequestId, Request> requests_;
  std::map<store::RequestId, PeerRequest> peer_requests_;  // By the id that `store_` gave them.
  std::set<ShardId> requested_registrations_;
  // Of the latest attempts without an answer, also after their requests have ended.
  std::map<std::pair<store::RequestId, ShardId>, Time> send_times_;
  std::optional<Time> answered_send_time_;  // Of an attempt that was answered since Poll().
  Duration relay_latency_{};                // Of the last relayed answer.
  StoreAccess access_;
  size_t failed_peer_count_ = 0;
  std::optional<ShardId> selected_peer_;
  Time next_probe_time_ = Time::min();
};

}  // namespace shardnat::shard
