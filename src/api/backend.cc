#include "api/backend.h"

#include "os/clock.h"

namespace shardnat::api {
namespace {

constexpr Duration kStoreProbeInterval = 1s;
constexpr Duration kWatchTimeout = 1s;
constexpr Duration kMaxUsageAge = 1s;

}  // namespace

Backend::Backend(std::unique_ptr<operations::OperatorClient> client) : client_(std::move(client)) {
  client_->OmitHostsFromStatus();
  client_->GetStore().StartWatch(std::bind_front(&Backend::HandleState, this));
  prober_ = std::jthread(std::bind_front(&Backend::ProbeStore, this));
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
  state_.swap(state);
  contact_time_ = os::ReadClock();
  lock.unlock();
  state_changed_.notify_all();
}

// The watch itself notices that it has stalled on a member that works.
void Backend::ProbeStore(const std::stop_token& stop_token) {
  etcd::Client& store = client_->GetStore();
  const size_t member_count = client_->GetConfig().etcd.endpoints.size();
  while (!stop_token.stop_requested()) {
    const Time start_time = os::ReadClock();
    const bool has_quorum = store.ListFailedMembers(kStoreProbeInterval).size() < member_count;
    std::unique_lock lock(mutex_);
    if (has_quorum) contact_time_ = std::max(contact_time_, start_time);
    state_changed_.wait_for(lock, stop_token, kStoreProbeInterval, [] { return false; });
  }
}

absl::StatusOr<store::ClusterStatePointer> Backend::GetState() const {
  const std::lock_guard lock(mutex_);
  if (state_ == nullptr) return absl::UnavailableError("the API has yet to read etcd");
  if (os::ReadClock() - contact_time_ > kMaxStateAge) {
    return absl::UnavailableError("the API cannot reach etcd");
  }
  return state_;
}

store::ClusterStatePointer Backend::WaitForState(
    const std::function<bool(const store::ClusterState&)>& shows_write) const {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, kWatchTimeout, [&] { return shows_write(*state_); });
  return state_;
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

absl::Status CheckStoreIsComplete(const store::ClusterState& state) {
  if (state.repairs.empty()) return absl::OkStatus();
  return absl::UnavailableError("etcd has lost data that the shards have yet to write back");
}

}  // namespace shardnat::api
