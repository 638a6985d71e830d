#pragma once

#include <mutex>

#include "etcd/client.h"
#include "io/mailbox.h"

namespace shardnat::server {

// Connects one worker to the etcd client, whose callbacks run on another thread.
class StoreBridge final : public store::StoreClient {
 public:
  // Both are called on the worker's thread.
  struct Handler {
    std::function<void(Time now, store::ClusterStatePointer state)> handle_state;
    std::function<void(Time now, store::RequestId id, const store::TransactionResult& result)>
        handle_result;
  };

  // `client` must be destroyed before the bridge, and after the worker has stopped.
  StoreBridge(etcd::Client& client, io::Mailbox& mailbox, Handler handler)
      : client_(client), mailbox_(mailbox), handler_(std::move(handler)) {}

  store::RequestId Submit(store::Transaction transaction) override;
  // Thread-safe. A worker that is behind skips to the latest state.
  void PublishState(store::ClusterStatePointer state);

 private:
  store::ClusterStatePointer ExchangePendingState(store::ClusterStatePointer state);

  etcd::Client& client_;
  io::Mailbox& mailbox_;
  const Handler handler_;
  uint64_t request_count_ = 0;
  std::mutex mutex_;
  store::ClusterStatePointer pending_state_;
};

}  // namespace shardnat::server
