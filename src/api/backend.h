#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "operations/operator_client.h"
#include "operations/tenants.h"

namespace shardnat::api {

// The API's access to the cluster. It follows etcd with one watch and serves reads from that, so
// that no reader adds load to etcd, on which takeovers depend. Thread-safe.
class Backend {
 public:
  // A revocation reaches every instance within this time, or the instance serves nothing.
  static constexpr Duration kMaxStateAge = 10s;

  explicit Backend(std::unique_ptr<operations::OperatorClient> client);
  ~Backend();

  operations::OperatorClient& GetClient() { return *client_; }

  // Does not block. Fails with kUnavailable unless etcd has confirmed the state within
  // kMaxStateAge, and has all of its records.
  absl::StatusOr<store::ClusterStatePointer> GetState() const;
  // Like GetState(), but waits until the state has every write that this instance has made or read.
  absl::StatusOr<store::ClusterStatePointer> WaitForOwnWrites() const;

  // The shards' counts for all tenants. Callers share a query for a second.
  std::shared_ptr<const operations::TenantList> GetTenantUsage();

 private:
  void HandleState(store::ClusterStatePointer state);
  // Whether `stored` continues the cluster of the last state that needed no repair.
  bool IsSameCluster(const store::ClusterState& stored) const;
  void ResolveLostRecords();

  mutable std::mutex mutex_;
  mutable std::condition_variable_any state_changed_;
  store::ClusterStatePointer state_;    // Guarded by mutex_.
  placement::MapPointer complete_map_;  // Of the last state without repairs. Guarded by mutex_.
  // The watch cannot notice a loss of data that precedes its first listing.
  std::atomic<bool> has_asked_shards_ = false;
  std::mutex usage_mutex_;
  std::shared_ptr<const operations::TenantList> usage_;  // Guarded by usage_mutex_.
  Time usage_time_;                                      // Guarded by usage_mutex_.
  const std::unique_ptr<operations::OperatorClient> client_;
  std::jthread resolver_;
};

// Calls `visit` with the record of each attached VM.
void VisitAttachedVms(const store::ClusterState& state,
                      const std::function<void(const store::VmRecord&)>& visit);

}  // namespace shardnat::api
