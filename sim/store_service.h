#pragma once

#include <functional>
#include <map>
#include <memory>

#include "sim/network.h"
#include "store/cluster_state_builder.h"
#include "store/testing/memory_store.h"

namespace shardnat::sim {

// The simulated etcd. Requests, responses and watch events are network messages to and from kStore,
// so network rules delay or lose them. A request that is still held when it times out can apply
// after its sender was told that the outcome is unknown.
class StoreService {
 public:
  using ResultHandler = std::function<void(const store::TransactionResult&)>;
  using StateHandler = std::function<void(const store::ClusterStatePointer&)>;

  // `change_handler` is called at once after each change of the store's contents.
  StoreService(World& world, Network& network, Duration request_timeout,
               std::function<void()> change_handler);

  // The contents, as a process that starts now would read them.
  const store::ClusterStatePointer& state() const { return state_; }

  // Executes `transaction` at once, regardless of network rules.
  store::TransactionResult ExecuteTransaction(const store::Transaction& transaction);
  // Calls `handler` exactly once, with the response or after the request timeout.
  void SubmitTransaction(Node client, store::Transaction transaction, ResultHandler handler);

  // Overrides the request timeout of one client.
  void SetRequestTimeout(Node client, Duration timeout) { client_timeouts_[client] = timeout; }

  // Returns the current state, and later calls `handler` with newer ones. A watch may skip states,
  // and catches up after lost events.
  store::ClusterStatePointer StartWatch(Node client, StateHandler handler);
  void StopWatch(Node client) { watches_.erase(client); }
  // The last state that the watch of `client` has delivered.
  store::ClusterStatePointer GetWatchedState(Node client) const {
    return watches_.at(client)->state;
  }
  // Replaces the watch of `client` with that of a new process, which knows only `seed` until the
  // store can reach it.
  void RestartWatch(Node client, const store::ClusterStatePointer& seed);
  // Whether `client` has seen the current contents, and knows no record that they lack.
  bool IsInSync(Node client) const;

  store::MemoryStore TakeBackup() const { return store_; }
  // Replaces the contents. With a default-constructed `backup`, the store returns empty.
  void RestoreBackup(store::MemoryStore backup);

 private:
  // Orders the store's states, also across restores.
  struct Version {
    store::StoreId GetStoreId() const { return restore_count + 1; }

    int restore_count = 0;
    store::Revision revision = 0;

    auto operator<=>(const Version&) const = default;
  };
  struct Watch {
    Node client;
    StateHandler handler;
    Version delivered_version;
    store::ClusterStateBuilder builder;
    bool has_repairs = false;
    store::ClusterStatePointer state;
  };

  Version GetVersion() const { return {restore_count_, store_.revision()}; }
  void PublishChange();
  void ScheduleWatchEvents(Duration delay, bool& is_scheduled);
  void SendWatchEvent(const std::shared_ptr<Watch>& watch);
  static void DeliverWatchEvent(Watch& watch, Version version,
                                std::vector<store::KeyValue> entries);

  World& world_;
  Network& network_;
  Duration request_timeout_;
  std::map<Node, Duration> client_timeouts_;
  std::function<void()> change_handler_;

  store::MemoryStore store_;
  int restore_count_ = 0;
  store::ClusterStateBuilder builder_;
  store::ClusterStatePointer state_;

  std::map<Node, std::shared_ptr<Watch>> watches_;
  bool is_notification_scheduled_ = false;
  bool is_retry_scheduled_ = false;
};

}  // namespace shardnat::sim
