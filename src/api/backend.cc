#include "api/backend.h"

#include "base/status.h"
#include "os/clock.h"
#include "store/keys.h"

namespace shardnat::api {
namespace {

constexpr Duration kResolutionInterval = 500ms;
constexpr Duration kRepairWriteTimeout = 1s;
// The watch needs up to 2.5 s to replace a member that has failed.
constexpr Duration kWatchTimeout = 4s;
constexpr Duration kConfirmationPollInterval = 20ms;
constexpr Duration kMaxUsageAge = 1s;

// No other record depends on these, and their loss would revive a token or drop a deny rule.
bool IsAccessRepair(const store::Transaction& repair) {
  const std::string& key = repair.writes.front().key;
  return key.starts_with(store::kTokenKeyPrefix) || key.starts_with(store::kHostKeyPrefix) ||
         key.starts_with(store::kRuleKeyPrefix);
}

}  // namespace

Backend::Backend(std::unique_ptr<operations::OperatorClient> client) : client_(std::move(client)) {
  client_->OmitHostsFromStatus();
  client_->GetStore().StartWatch(std::bind_front(&Backend::HandleState, this));
  client_->GetStore().SetMaxConfirmationAge(kMaxStateAge / 2);
  resolver_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      ResolveLostRecords();
      std::unique_lock lock(mutex_);
      state_changed_.wait_for(lock, stop_token, kResolutionInterval, [] { return false; });
    }
  });
}

Backend::~Backend() {
  // The callback uses `client_`, so it must have ended before that is destroyed.
  client_->GetStore().StartWatch([](const store::ClusterStatePointer&) {});
  client_->GetStore().WaitForWatch(0, 0s).IgnoreError();
}

void Backend::HandleState(store::ClusterStatePointer state) {
  std::unique_lock lock(mutex_);
  if (state_ == nullptr || !state->hosts.SharesStorageWith(state_->hosts) ||
      !state->registrations.SharesStorageWith(state_->registrations) ||
      !state->intents.SharesStorageWith(state_->intents)) {
    client_->LearnAddresses(*state);
  }
  if (state->repairs.empty()) complete_map_ = state->map;
  state_.swap(state);
  lock.unlock();
  state_changed_.notify_all();
}

bool Backend::IsSameCluster(const store::ClusterState& stored) const {
  const std::lock_guard lock(mutex_);
  return stored.map && complete_map_ &&
         stored.map->contents().hash_key == complete_map_->contents().hash_key;
}

// Shards write back what they have. What only this instance has is not in force.
void Backend::ResolveLostRecords() {
  const auto list_repairs = [this] {
    const std::lock_guard lock(mutex_);
    return state_ != nullptr ? state_->repairs : decltype(state_->repairs)();
  };
  if (has_asked_shards_ && list_repairs().empty()) return;
  const operations::ClusterStatus status = client_->GetStatus();
  if (status.store_error.empty() && !status.IsStoreBehind()) has_asked_shards_ = true;
  if (list_repairs().empty()) return;
  if (!status.store_error.empty() || status.IsStoreBehind() ||
      status.ListShardsWithStoreAccess().empty()) {
    return;
  }
  const auto stored = client_->GetStore().ReadState();
  if (!stored.ok()) return;
  const bool is_same_cluster = IsSameCluster(**stored);
  const auto repairs = list_repairs();
  bool has_access_repair = false;
  for (const auto& repair : repairs) {
    if (!is_same_cluster || !IsAccessRepair(*repair)) continue;
    has_access_repair = true;
    if (!client_->GetStore().Execute(*repair, kRepairWriteTimeout).ok()) return;
  }
  if (!repairs.empty() && !has_access_repair) client_->GetStore().ForgetLostRecords();
}

absl::StatusOr<store::ClusterStatePointer> Backend::GetState() const {
  // The confirmation follows its state, so it is read first.
  const Time confirmation_time = client_->GetStore().GetWatchConfirmationTime();
  const std::lock_guard lock(mutex_);
  if (confirmation_time == Time::min())
    return absl::UnavailableError("the API has yet to read etcd");
  if (os::ReadClock() - confirmation_time > kMaxStateAge) {
    return absl::UnavailableError("the API cannot reach etcd");
  }
  if (!has_asked_shards_) {
    return absl::UnavailableError("the shards have yet to confirm that etcd has all records");
  }
  if (!state_->repairs.empty()) {
    return absl::UnavailableError("etcd has lost data that the shards have yet to write back");
  }
  return state_;
}

absl::StatusOr<store::ClusterStatePointer> Backend::WaitForOwnWrites() const {
  const etcd::Client& store = client_->GetStore();
  const etcd::Client::ObservedWrite write = store.GetLastObservedWrite();
  const Time deadline = os::ReadClock() + kWatchTimeout;
  while (os::ReadClock() < deadline) {
    const bool is_confirmed = store.GetWatchConfirmationTime() >= write.time;
    ASSIGN_OR_RETURN(store::ClusterStatePointer state, GetState());
    if (is_confirmed || state->revision >= write.revision) return state;
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, kConfirmationPollInterval, [&] { return state_ != state; });
  }
  return absl::UnavailableError("the API has yet to read its last write from etcd");
}

std::shared_ptr<const operations::TenantList> Backend::GetTenantUsage() {
  const std::lock_guard lock(usage_mutex_);
  if (usage_ == nullptr || os::ReadClock() - usage_time_ > kMaxUsageAge) {
    usage_ = std::make_shared<operations::TenantList>(
        CollectTenantUsage(*client_, client_->ListKnownNodes("shard-")));
    usage_time_ = os::ReadClock();
  }
  return usage_;
}

void VisitAttachedVms(const store::ClusterState& state,
                      const std::function<void(const store::VmRecord&)>& visit) {
  for (const auto& [id, page] : state.vms) {
    for (const store::VmRecord& record : *page.records) {
      if (!record.is_detached) visit(record);
    }
  }
}

}  // namespace shardnat::api
