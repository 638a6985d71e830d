#pragma once

#include "etcd/http_loop.h"
#include "store/cluster_state.h"

namespace shardnat::etcd {

// Keeps as many connections to each member open as a takeover has concurrent transactions, so that
// none of them waits for a TLS handshake. Use only on the loop's thread. See journal/swap-time.md.
class Preconnector {
 public:
  explicit Preconnector(HttpLoop& loop) : loop_(loop) {}

  // The first call opens the connections. Later states take effect at the next periodic refresh.
  void HandleState(store::ClusterStatePointer state);

 private:
  size_t GetConnectionCount() const;
  void RefreshConnections();

  HttpLoop& loop_;
  store::ClusterStatePointer state_;
};

}  // namespace shardnat::etcd
