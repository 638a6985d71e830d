#include "shard/peer_links.h"

namespace shardnat::shard {

wire::Link* PeerLinks::UseLink(Time now, const store::ClusterState& state, ShardId shard,
                               SliceId slice) {
  const store::ShardRegistration* registration = state.registrations.Find(shard);
  if (registration == nullptr) return nullptr;
  const wire::PeerId peer =
      wire::MakePeerId(shard, GetWorkerIndex(slice, registration->worker_count));
  Usage& usage = usages_[peer];
  if (usage.link == nullptr || usage.endpoint != registration->endpoint) {
    usage.link = &links_.Connect(peer, registration->endpoint);
    usage.endpoint = registration->endpoint;
  }
  usage.last_use = now;
  return usage.link;
}

void PeerLinks::CloseIdleLinks(Time oldest_use) {
  for (auto usage = usages_.begin(); usage != usages_.end();) {
    if (usage->second.last_use >= oldest_use) {
      ++usage;
    } else {
      links_.Disconnect(usage->first);
      usage = usages_.erase(usage);
    }
  }
}

}  // namespace shardnat::shard
