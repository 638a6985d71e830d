#include "fabric/next_hop_set.h"

#include <fmt/format.h>

#include "tunnel/keys.h"

namespace shardnat::fabric {

NextHopSet::NextHopSet(const Settings& settings, const TableSet& tables, Random random,
                       tunnel::DatagramBatch& output, EventSink& events)
    : tables_(tables),
      output_(output),
      events_(events),
      monitor_({.probe_interval = settings.probe_interval,
                .miss_count = settings.probe_miss_count,
                .max_packet_age = settings.link.max_packet_age,
                .health_period = settings.link.health_period},
               std::move(random), *this) {
  SetKeys(settings.cluster_keys);
}

void NextHopSet::SetKeys(const wire::KeyRing& keys) {
  keys_ = tunnel::DeriveClusterKeys(keys).value();
  tunnel::WriteKeyTable(keys_, tables_.router->keys);
}

std::optional<NextHopIndex> NextHopSet::AddNextHop(Time now, const NextHopIdentity& identity) {
  if (next_hops_.size() == kMaxNextHopCount || indexes_by_endpoint_.contains(identity.endpoint)) {
    return std::nullopt;
  }
  NextHopIndex index = 0;
  while (next_hops_.contains(index)) ++index;
  indexes_by_endpoint_[identity.endpoint] = index;
  next_hops_[index] = {identity};
  monitor_.AddNextHop(now, index);
  return index;
}

void NextHopSet::RemoveNextHop(NextHopIndex index) {
  monitor_.RemoveNextHop(index);
  indexes_by_endpoint_.erase(next_hops_.at(index).identity.endpoint);
  next_hops_.erase(index);
}

bool NextHopSet::HandleEcho(Time now, const Datagram& datagram) {
  const auto echo = tunnel::ReadHeader<tunnel::Probe>(datagram.bytes);
  if (!echo || echo->type != tunnel::Type::kEcho) return false;
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(keys_, echo->key_id);
  if (key == nullptr || !tunnel::IsAuthentic(*echo, key->probe_key)) return false;
  const auto entry = indexes_by_endpoint_.find(datagram.source);
  if (entry != indexes_by_endpoint_.end() && echo->path == tables_.router->settings.path) {
    now_ = now;
    monitor_.HandleEcho(now, entry->second, *echo);
  }
  return true;
}

Time NextHopSet::Poll(Time now) {
  now_ = now;
  if (!monitor_.IsIdle()) {
    const Time deadline = monitor_.Poll(now);
    if (!monitor_.IsIdle()) return deadline;
  }
  tables_.RequestWakeup();
  return monitor_.Poll(now);
}

void NextHopSet::StartRound(NextHopId index, tunnel::Round round) {
  tunnel::StoreShared(tables_.router->rounds[index], round);
}

uint16_t NextHopSet::CountDatagrams(NextHopId index, tunnel::Round round) {
  return tables_.CountDatagrams(index, round);
}

void NextHopSet::SendProbe(NextHopId index, tunnel::Round round) {
  // During a rotation the shard may have any one of the keys. The monitor ignores a second echo.
  for (const tunnel::ClusterKey& key : keys_) {
    ++probe_count_;
    // The echo returns to the primary socket, where it waits behind no forwarded datagram.
    output_.AddDatagram(
        next_hops_.at(index).identity.endpoint, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
          tunnel::AppendProbe(tables_.router->settings.path, round, key.id, key.probe_key, buffer);
        });
  }
}

void NextHopSet::HandleStateChange(NextHopId index, tunnel::NextHopState previous_state) {
  has_state_changed_ = true;
  const PathHealth health = GetState(index).health;
  if (health == previous_state.health) return;
  NextHop& next_hop = next_hops_.at(index);
  const std::string& name = next_hop.identity.name;
  if (previous_state.health == PathHealth::kHealthy) next_hop.unhealthy_time = now_;
  if (health == PathHealth::kDown) {
    failure_count_ += !next_hop.identity.is_router;
    events_.ReportEvent({Event::Severity::kWarning, "next_hop_down",
                         name + (GetState(index).only_translates ? " has a stopped worker"
                                                                 : " answers no probes")});
  } else if (health == PathHealth::kDegraded && previous_state.IsUp()) {
    events_.ReportEvent({Event::Severity::kWarning, "next_hop_degraded",
                         fmt::format("the path through {} is slow or lossy", name)});
  } else if (health == PathHealth::kHealthy && next_hop.unhealthy_time != kNever) {
    events_.ReportEvent({Event::Severity::kInfo, "next_hop_up",
                         fmt::format("{} is healthy again after {:.1f} ms", name,
                                     ToMilliseconds(now_ - next_hop.unhealthy_time))});
  }
}

}  // namespace shardnat::fabric
