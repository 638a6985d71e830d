#include "host/router_selection.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::host {
namespace {

constexpr size_t kRoutersPerHost = 2;

}  // namespace

std::vector<wire::RouterWorkerAddress> SelectRouterWorkers(
    HostId host, std::span<const wire::RouterAddress> routers, const wire::LinkSettings& settings) {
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
  if (!wire::IsFullMesh(routers, settings)) return workers;
  for (const wire::RouterWorkerAddress& worker : wire::ListRouterWorkers(routers)) {
    if (std::ranges::count(workers, worker.peer, &wire::RouterWorkerAddress::peer) == 0) {
      workers.push_back({worker.peer, worker.base, /*is_preferred=*/false});
    }
  }
  return workers;
}

}  // namespace shardnat::host
