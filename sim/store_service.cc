#include "sim/store_service.h"

#include "store/keys.h"

namespace shardnat::sim {
namespace {

// Writes within this time of each other share one watch event.
constexpr Duration kNotificationDelay = 50us;
constexpr Duration kWatchRetryInterval = 100ms;

std::string FormatReplica(const store::ReplicaId& replica) {
  return fmt::format("{}#{}", ToString(replica.shard), replica.incarnation);
}

std::string FormatEntry(const store::KeyValue& entry, const store::ClusterState& state) {
  if (entry.key == store::kMapKey) return fmt::format("map v{}", placement::GetVersion(state.map));
  if (!entry.key.starts_with(store::kSliceKeyPrefix)) return entry.key;
  const store::SliceRecord record = store::DecodeSliceRecord(entry).value();
  return fmt::format("slice {} {} generation {} epoch {} owner {} buddy {}{}{}",
                     ToNumber(record.id), ToString(record.prefix), record.generation, record.epoch,
                     FormatReplica(record.owner),
                     record.buddy ? FormatReplica(*record.buddy) : "none",
                     record.is_buddy_partial ? " partial" : "", record.removed ? " removed" : "");
}

}  // namespace

StoreService::StoreService(World& world, Network& network, Duration request_timeout,
                           std::function<void()> change_handler)
    : world_(world),
      network_(network),
      request_timeout_(request_timeout),
      change_handler_(std::move(change_handler)),
      state_(builder_.ApplyListing(store_.revision(), {})) {}

store::TransactionResult StoreService::ExecuteTransaction(const store::Transaction& transaction) {
  const store::Revision previous_revision = store_.revision();
  store::TransactionResult result = store_.Execute(transaction);
  result.store_id = GetVersion().GetStoreId();
  if (store_.revision() == previous_revision) return result;

  const std::vector<store::KeyValue> changes = store_.ListChanges(previous_revision);
  state_ = builder_.ApplyChanges(store_.revision(), changes);
  for (const store::KeyValue& entry : changes) {
    world_.WriteTrace(TraceLevel::kEvents, "store: revision {}: {}", entry.revision,
                      FormatEntry(entry, *state_));
  }
  PublishChange();
  return result;
}

void StoreService::SubmitTransaction(Node client, store::Transaction transaction,
                                     ResultHandler handler) {
  struct Request {
    store::Transaction transaction;
    ResultHandler handler;  // Null once it has been called.

    void Finish(const store::TransactionResult& result) {
      if (handler) std::exchange(handler, nullptr)(result);
    }
  };
  const auto request =
      std::make_shared<Request>(Request{std::move(transaction), std::move(handler)});
  ++world_.counters()["store_requests"];
  const auto client_timeout = client_timeouts_.find(client);
  world_.ScheduleAfter(
      client_timeout == client_timeouts_.end() ? request_timeout_ : client_timeout->second,
      [request] { request->Finish({}); });

  const auto execute_request = [this, client, request, restore_count = restore_count_] {
    if (restore_count != restore_count_) return;  // A restore closes all connections.
    store::TransactionResult result = ExecuteTransaction(request->transaction);
    const bool is_applied = result.outcome == store::Outcome::kApplied;
    world_.WriteTrace(TraceLevel::kFrames, "store: {} {} writes and {} reads of {}",
                      is_applied ? "applied" : "rejected", request->transaction.writes.size(),
                      request->transaction.reads.size(), ToString(client));
    if (is_applied && !request->handler && !request->transaction.writes.empty()) {
      ++world_.counters()["store_writes_after_timeout"];
    }
    network_.SendMessage({kStore, client, Channel::kStoreResponse, {}, &request->transaction},
                         [request, result = std::move(result)] { request->Finish(result); });
  };
  network_.SendMessage({client, kStore, Channel::kStoreRequest, {}, &request->transaction},
                       execute_request);
}

store::ClusterStatePointer StoreService::StartWatch(Node client, StateHandler handler) {
  const auto watch = std::make_shared<Watch>(Watch{client, std::move(handler), GetVersion()});
  watches_[client] = watch;
  watch->builder.SetStoreId(GetVersion().GetStoreId());
  watch->state = watch->builder.ApplyListing(store_.revision(), store_.ListChanges());
  return watch->state;
}

void StoreService::RestartWatch(Node client, const store::ClusterStatePointer& seed) {
  std::shared_ptr<Watch>& watch = watches_.at(client);
  // No version of the store equals this one, so the first event is a listing.
  watch = std::make_shared<Watch>(Watch{client, watch->handler, {.restore_count = -1}});
  watch->builder.SetSeed(seed);
  watch->state = seed;
  ScheduleWatchEvents(kNotificationDelay, is_notification_scheduled_);
}

bool StoreService::IsInSync(Node client) const {
  const auto entry = watches_.find(client);
  return entry != watches_.end() && entry->second->delivered_version == GetVersion() &&
         !entry->second->has_repairs;
}

void StoreService::RestoreBackup(store::MemoryStore backup) {
  world_.WriteTrace(TraceLevel::kEvents, "store: restored to revision {}", backup.revision());
  ++world_.counters()["store_restores"];
  store_ = std::move(backup);
  ++restore_count_;
  builder_ = {};
  state_ = builder_.ApplyListing(store_.revision(), store_.ListChanges());
  PublishChange();
}

void StoreService::PublishChange() {
  ScheduleWatchEvents(kNotificationDelay, is_notification_scheduled_);
  change_handler_();
}

void StoreService::ScheduleWatchEvents(Duration delay, bool& is_scheduled) {
  if (std::exchange(is_scheduled, true)) return;
  world_.ScheduleAfter(delay, [this, &is_scheduled] {
    is_scheduled = false;
    for (const auto& [client, watch] : watches_) {
      if (watch->delivered_version == GetVersion()) continue;
      SendWatchEvent(watch);
      ScheduleWatchEvents(kWatchRetryInterval, is_retry_scheduled_);
    }
  });
}

void StoreService::SendWatchEvent(const std::shared_ptr<Watch>& watch) {
  const bool needs_listing = watch->delivered_version.restore_count != restore_count_;
  network_.SendMessage({kStore, watch->client, Channel::kWatch},
                       [weak_watch = std::weak_ptr(watch), version = GetVersion(),
                        entries = store_.ListChanges(
                            needs_listing ? 0 : watch->delivered_version.revision)]() mutable {
                         if (const auto live_watch = weak_watch.lock()) {
                           DeliverWatchEvent(*live_watch, version, std::move(entries));
                         }
                       });
}

void StoreService::DeliverWatchEvent(Watch& watch, Version version,
                                     std::vector<store::KeyValue> entries) {
  if (version <= watch.delivered_version) return;
  const Version previous = std::exchange(watch.delivered_version, version);
  store::ClusterStatePointer state;
  if (version.restore_count != previous.restore_count) {
    watch.builder.SetStoreId(version.GetStoreId());
    state = watch.builder.ApplyListing(version.revision, entries);
  } else {
    std::erase_if(entries, [&](const auto& entry) { return entry.revision <= previous.revision; });
    state = watch.builder.ApplyChanges(version.revision, entries);
  }
  watch.has_repairs = !state->repairs.empty();
  watch.state = state;
  watch.handler(state);
}

}  // namespace shardnat::sim
