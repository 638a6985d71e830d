#include "replication/former_replicas.h"

#include <algorithm>

namespace shardnat::replication {

void FormerReplicas::HandleRecord(Time now, const store::SliceRecord& record) {
  max_lease_ = std::max(max_lease_, record.lease);
  std::erase_if(leases_, [&](const auto& entry) {
    return std::ranges::count(record.former_replicas, entry.first) == 0;
  });
  for (const store::FormerReplica& entry : record.former_replicas) {
    leases_.try_emplace(entry, Lease{now, now + entry.lease, now});
    max_lease_ = std::max(max_lease_, entry.lease);
  }
  RecordLocations(record);
}

void FormerReplicas::RecordLocations(const store::SliceRecord& record) {
  std::vector<store::ReplicaId> replicas{record.owner, record.buddy.value_or(record.owner)};
  for (const store::FormerReplica& entry : record.former_replicas)
    replicas.push_back(entry.replica);
  std::erase_if(locations_,
                [&](const auto& entry) { return std::ranges::count(replicas, entry.first) == 0; });
  for (const store::ReplicaId replica : replicas) {
    const store::ShardRegistration* registration =
        context_.environment.GetClusterState().registrations.Find(replica.shard);
    if (registration != nullptr && !registration->machine_id.empty() &&
        (registration->incarnation == replica.incarnation ||
         registration->HasDisabled(replica.incarnation))) {
      locations_.try_emplace(replica, registration->machine_id, registration->endpoint);
    }
  }
}

void FormerReplicas::HandleSnapshot(Time now) {
  for (auto& [entry, lease] : leases_) lease.start_time = now;
}

void FormerReplicas::HandlePromotion(Time max_end_time) {
  for (auto& [entry, lease] : leases_) lease.end_time = std::min(lease.end_time, max_end_time);
}

void FormerReplicas::HandleLeaseReturn(Time now, store::ReplicaId sender,
                                       const LeaseReturn& lease_return) {
  for (auto& [entry, lease] : leases_) {
    if (entry.slice == lease_return.slice && entry.replica == sender &&
        entry.generation <= lease_return.generation) {
      EndLease(now, lease);
    }
  }
}

void FormerReplicas::EndLease(Time now, Lease& lease) {
  if (!std::exchange(lease.has_ended, true)) RecordReturn(now);
}

bool FormerReplicas::IsDisabled(const store::FormerReplica& entry) {
  const auto [shard, incarnation] = entry.replica;
  Environment& environment = context_.environment;
  const Incarnation running = shard == context_.self.shard
                                  ? context_.self.incarnation
                                  : environment.GetPeerLink(entry.slice, shard).incarnation;
  const store::ShardRegistration* registration =
      environment.GetClusterState().registrations.Find(shard);
  if (registration == nullptr || running <= incarnation || running > registration->incarnation)
    return false;
  const auto location = locations_.find(entry.replica);
  return registration->HasDisabled(incarnation) ||
         (running == registration->incarnation && location != locations_.end() &&
          location->second == Location(registration->machine_id, registration->endpoint));
}

void FormerReplicas::SendQuery(const store::FormerReplica& entry,
                               const store::SliceRecord& record) {
  Environment& environment = context_.environment;
  const PeerLink link = environment.GetPeerLink(entry.slice, entry.replica.shard);
  const store::SliceRecord* queried =
      entry.slice == record.id ? &record : environment.GetClusterState().slices.Find(entry.slice);
  if (link.is_up && link.incarnation == entry.replica.incarnation && queried != nullptr) {
    SendMessage(context_, entry.slice, entry.replica.shard, LeaseQuery{record.id, *queried});
  }
}

Time FormerReplicas::Poll(Time now, const store::SliceRecord& record) {
  const Settings& settings = context_.settings;
  Time deadline = kNever;
  for (auto& [entry, lease] : leases_) {
    if (now >= lease.end_time) EndLease(now, lease);
    if (!lease.has_ended && now >= lease.next_query_time) {
      // This replica is listed if it has since reset the slice, which has discarded its table.
      const bool is_own_ended =
          entry.replica == context_.self &&
          (entry.slice == record.id || !context_.environment.MayTranslate(entry.slice));
      if (is_own_ended || IsDisabled(entry)) {
        EndLease(now, lease);
        continue;
      }
      SendQuery(entry, record);
      lease.next_query_time =
          now + std::max(settings.min_retransmission_timeout,
                         std::min(now - lease.start_time, settings.ack_timeout));
    }
    if (!lease.has_ended) deadline = std::min({deadline, lease.next_query_time, lease.end_time});
  }
  return deadline;
}

bool FormerReplicas::HasEnded(Time now, const store::FormerReplica& entry) const {
  const auto lease = leases_.find(entry);
  return lease != leases_.end() && (lease->second.has_ended || now >= lease->second.end_time);
}

StaleLease FormerReplicas::GetStaleLease() const {
  StaleLease latest{.last_return_time = last_return_time_, .max_duration = max_lease_};
  for (const auto& [entry, lease] : leases_) {
    if (lease.has_ended) continue;
    latest.replacement_time = std::max(latest.replacement_time, lease.start_time);
    latest.end_time = std::max(latest.end_time, lease.end_time);
  }
  return latest;
}

std::vector<LeaseHolder> FormerReplicas::ListHolders(Time now) const {
  std::vector<LeaseHolder> holders;
  for (const auto& [entry, lease] : leases_) {
    if (!HasEnded(now, entry)) holders.push_back({entry.replica.shard, lease.end_time - now});
  }
  return holders;
}

}  // namespace shardnat::replication
