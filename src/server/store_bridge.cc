#include "server/store_bridge.h"

namespace shardnat::server {

store::RequestId StoreBridge::Submit(store::Transaction transaction) {
  const auto id = static_cast<store::RequestId>(++request_count_);
  client_.Submit(std::move(transaction), [this, id](store::TransactionResult result) {
    mailbox_.PostWithoutLimit([this, id, result = std::move(result)](Time now) {
      handler_.handle_result(now, id, result);
    });
  });
  return id;
}

void StoreBridge::PublishState(store::ClusterStatePointer state) {
  if (ExchangePendingState(std::move(state)) != nullptr) return;  // Its task has not run yet.
  mailbox_.PostWithoutLimit(
      [this](Time now) { handler_.handle_state(now, ExchangePendingState(nullptr)); });
}

store::ClusterStatePointer StoreBridge::ExchangePendingState(store::ClusterStatePointer state) {
  const std::lock_guard lock(mutex_);
  return std::exchange(pending_state_, std::move(state));
}

}  // namespace shardnat::server
