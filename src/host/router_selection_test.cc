#include "host/router_selection.h"

#include <gtest/gtest.h>

#include <map>

namespace shardnat::host {
namespace {

TEST(RouterSelectionTest, SpreadsHostsEvenlyOverWorkersOfDistinctRouters) {
  std::vector<wire::RouterAddress> routers(8);
  for (uint16_t id = 0; id < 8; ++id) routers[id] = {RouterId{id}, {}, 4};
  std::map<wire::PeerId, int> host_counts;
  for (uint32_t host = 0; host < 16'000; ++host) {
    const auto workers = SelectRouterWorkers(HostId{host}, routers, {});
    ASSERT_EQ(workers.size(), 2);
    ASSERT_NE(workers[0].peer.node, workers[1].peer.node);
    for (const wire::RouterWorkerAddress& worker : workers) ++host_counts[worker.peer];
  }
  EXPECT_EQ(host_counts.size(), 32);
  for (const auto& [worker, count] : host_counts) EXPECT_NEAR(count, 1000, 150);
}

TEST(RouterSelectionTest, FullMeshHasEveryWorkerAndPrefersTheSameTwo) {
  const std::vector<wire::RouterAddress> routers = {
      {RouterId{0}, {}, 2}, {RouterId{1}, {}, 2}, {RouterId{2}, {}, 2}};
  const auto sparse = SelectRouterWorkers(HostId{5}, routers, {.max_full_mesh_worker_count = 5});
  const auto full = SelectRouterWorkers(HostId{5}, routers, {.max_full_mesh_worker_count = 6});
  ASSERT_EQ(sparse.size(), 2);
  std::map<wire::PeerId, bool> preferences;
  for (const auto& worker : full) preferences[worker.peer] = worker.is_preferred;
  EXPECT_EQ(preferences.size(), 6);
  for (const auto& [peer, is_preferred] : preferences) {
    EXPECT_EQ(is_preferred, peer == sparse[0].peer || peer == sparse[1].peer);
  }
}

}  // namespace
}  // namespace shardnat::host
