#include "host/router_selection.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::host {
namespace {

constexpr size_t kRoutersPerHost = 2;

}  // namespace

std::vector<wire::RouterWorkerAddress> SelectRouterWorkers(
    HostId host, std::span<const wire::RouterAddress> routers) {
  const auto compute_hash = [&](const wire::RouterAddress& router) {
    return MixBits(MixBits(ToNumber(host)) + ToNumber(router.id));
  };
  std::vector<wire::RouterAddress> selected(routers.begin(), routers.end());
  std::ranges::sort(selected, {}, compute_hash);
  selected.resize(std::min(selected.size(), kRoutersPerHost));

  std::vector<wire::RouterWorkerAddress> workers;
  for (const wire::RouterAddress& router : selected) {
    const int worker = static_cast<int>(ToNumber(host) % router.worker_count);
    workers.push_back({wire::MakePeerId(router.id, worker), router.endpoint});
  }
  return workers;
}

}  // namespace shardnat::host
