#include "shard/host_monitor.h"

#include <algorithm>

#include "base/check.h"

namespace shardnat::shard {
namespace {

// The probe intervals grow with the number of hosts. The greatest one for a host with deliveries
// ends their loss before TCP's third retransmission, at 1.4 s.
constexpr Duration kActiveIntervalPerHost = 500us;
constexpr Duration kMinActiveInterval = 100ms;
constexpr Duration kMaxActiveInterval = 750ms;
// Beyond 2,000 hosts with deliveries the interval grows further, which bounds the rate of probes.
// The greatest one still ends a loss within the promised 3 s.
constexpr Duration kIntervalPerBusyHost = 375us;
constexpr Duration kMaxBusyInterval = 2s;
constexpr Duration kIdleIntervalPerHost = 250ms;
constexpr Duration kMinIdleInterval = 1s;
constexpr Duration kMaxIsolatedInterval = 500ms;

constexpr Duration kRetryInterval = 100ms;
// After this many unanswered probes, each further one also goes through kCandidateCount relays.
constexpr int kSearchThreshold = 2;
constexpr int kCandidateCount = 2;
// After this many, the host counts as dead.
constexpr int kDeadThreshold = 8;
// A saturated worker leaves a silent path after this many echoes through other relays. If it loses
// all echoes alike, the chance of that is at most (2/3)^20 for each search.
constexpr int kMinCandidateEchoCount = 20;

// Random loss can make a host relayed for one or two probe intervals.
constexpr Duration kMinMajorityDuration = 1s;

// `unanswered_count` includes the last probe, whose echo may still come.
bool HasSearchFailed(int unanswered_count) { return unanswered_count > kSearchThreshold + 1; }

}  // namespace

HostMonitor::Host& HostMonitor::FindOrAddHost(Time now, const tunnel::AttachmentId& attachment) {
  const auto [entry, is_new] = hosts_.try_emplace(attachment.GetHostEndpoint());
  if (is_new) {
    entry->second = {.probed_vm = attachment.vm, .last_probe_time = now, .last_candidate = self_};
    ScheduleProbe(entry->first, entry->second);
    UpdateMajority(now);
  }
  return entry->second;
}

std::optional<ShardId> HostMonitor::RecordDelivery(Time now,
                                                   const tunnel::AttachmentId& attachment) {
  Host& host = FindOrAddHost(now, attachment);
  const auto get_turn = [&](VmId vm) { return std::pair(vm <= host.probed_vm, vm); };
  if (!host.next_vm) {
    host.next_vm = attachment.vm;
    ++busy_count_;
    ScheduleProbe(attachment.GetHostEndpoint(), host);
  } else if (get_turn(attachment.vm) < get_turn(*host.next_vm)) {
    host.next_vm = attachment.vm;
  }
  return host.relay;
}

void HostMonitor::HandleEcho(Time now, Endpoint endpoint, std::optional<ShardId> relay) {
  const auto entry = hosts_.find(endpoint);
  if (entry == hosts_.end()) return;
  Host& host = entry->second;
  (relay ? host.has_relayed_echo : host.has_direct_echo) = true;
  const bool is_lossy = host.avoidable_losses.IsLossy();
  if (relay) ++host.candidate_echo_count;
  const bool has_path_failed = host.unanswered_count > kSearchThreshold ||
                               host.candidate_echo_count >= kMinCandidateEchoCount;
  // Without a current loss, the direct path may have recovered since the previous probe.
  const bool is_losing = is_lossy && !host.relay && !host.has_direct_echo;
  const bool is_better_path = relay ? has_path_failed || is_losing : !is_lossy;
  if (relay != host.relay && !is_better_path) return ScheduleProbe(endpoint, host);
  host.sent_probe_count = host.candidate_echo_count = 0;
  SetUnansweredCount(host, 0);
  SelectPath(now, endpoint, relay, /*is_dead=*/false);
  ScheduleProbe(endpoint, host);
}

void HostMonitor::Poll(Time now) {
  while (!schedule_.empty() && schedule_.begin()->first <= now) {
    ProbeHost(now, schedule_.begin()->second);
  }
  SHARDNAT_CHECK(schedule_.size() == hosts_.size());
}

void HostMonitor::SetWorkerIsolated(bool is_isolated) {
  if (std::exchange(is_worker_isolated_, is_isolated) == is_isolated) return;
  for (auto& [endpoint, host] : hosts_) ScheduleProbe(endpoint, host);
}

void HostMonitor::RecordProbeResult(Host& host) {
  host.direct_losses.RecordProbe(!host.has_direct_echo);
  if (host.has_direct_echo && host.compared_relay && !host.has_relayed_echo) {
    host.avoidable_losses = {};
  } else if (host.has_direct_echo || host.has_relayed_echo) {
    host.avoidable_losses.RecordProbe(!host.has_direct_echo);
  }
}

void HostMonitor::SetUnansweredCount(Host& host, int count) {
  failed_search_count_ += int{HasSearchFailed(count)} - int{HasSearchFailed(host.unanswered_count)};
  host.unanswered_count = count;
}

void HostMonitor::ProbeHost(Time now, Endpoint endpoint) {
  Host& host = hosts_.at(endpoint);
  const bool may_have_lost_echo =
      std::exchange(host.was_worker_saturated, is_worker_saturated_) || is_worker_saturated_;
  if (may_have_lost_echo && !host.has_relayed_echo) host.compared_relay.reset();
  if (!may_have_lost_echo || host.has_direct_echo) RecordProbeResult(host);
  const std::optional<VmId> delivered_vm = std::exchange(host.next_vm, std::nullopt);
  busy_count_ -= int{delivered_vm.has_value()};
  host.probed_vm = delivered_vm.value_or(host.probed_vm);
  host.last_probe_time = now;
  if (handler_.SendProbe(now, endpoint, host.probed_vm, std::nullopt)) {
    ++host.sent_probe_count;
    if (!is_worker_saturated_) SetUnansweredCount(host, host.unanswered_count + 1);
  } else if (!delivered_vm) {
    // The next delivery adds the host again.
    SetUnansweredCount(host, 0);
    SelectPath(now, endpoint, std::nullopt, /*is_dead=*/false);
    schedule_.erase({host.next_probe_time, endpoint});
    hosts_.erase(endpoint);
    return UpdateMajority(now);
  }
  if (host.unanswered_count > kDeadThreshold) {
    SetUnansweredCount(host, kDeadThreshold);
    SelectPath(now, endpoint, std::nullopt, /*is_dead=*/true);
  }
  // After a loss, a probe through a relay shows whether that path is better.
  std::optional<ShardId> relay = host.relay;
  const bool is_searching = host.sent_probe_count > kSearchThreshold;
  if (!relay && !is_searching && delivered_vm && host.direct_losses.HasRecentLoss()) {
    relay = host.compared_relay && host.has_relayed_echo
                ? host.compared_relay
                : handler_.FindNextRelay(host.compared_relay.value_or(self_));
  }
  host.has_direct_echo = host.has_relayed_echo = false;
  host.compared_relay = relay;
  if (relay) handler_.SendProbe(now, endpoint, host.probed_vm, relay);
  for (int index = 0; index < kCandidateCount && is_searching; ++index) {
    const std::optional<ShardId> candidate = handler_.FindNextRelay(host.last_candidate);
    if (!candidate) break;
    host.last_candidate = *candidate;
    handler_.SendProbe(now, endpoint, host.probed_vm, candidate);
  }
  ScheduleProbe(endpoint, host);
}

void HostMonitor::SelectPath(Time now, Endpoint endpoint, std::optional<ShardId> relay,
                             bool is_dead) {
  Host& host = hosts_.at(endpoint);
  relayed_count_ += int{relay.has_value()} - int{host.relay.has_value()};
  dead_count_ += int{is_dead} - int{host.is_dead};
  host.is_dead = is_dead;
  UpdateMajority(now);
  if (std::exchange(host.relay, relay) != relay) handler_.HandleRelayChange(endpoint, relay);
}

void HostMonitor::UpdateMajority(Time now) {
  SHARDNAT_CHECK(relayed_count_ + dead_count_ <= hosts_.size());
  const bool is_mostly_relayed = 2 * relayed_count_ > hosts_.size() - dead_count_;
  mostly_relayed_since_ = is_mostly_relayed ? std::min(mostly_relayed_since_, now) : kNever;
}

std::optional<ShardId> HostMonitor::FindRelay(Endpoint endpoint) const {
  const auto host = hosts_.find(endpoint);
  return host != hosts_.end() ? host->second.relay : std::nullopt;
}

bool HostMonitor::AreMostHostsRelayed(Time now) const {
  return mostly_relayed_since_ <= now - kMinMajorityDuration;
}

Duration HostMonitor::GetActiveInterval() const {
  return std::max<Duration>(
      {worker_slowdown_ * kMinActiveInterval,
       std::min(std::ssize(hosts_) * kActiveIntervalPerHost, kMaxActiveInterval),
       std::min(busy_count_ * kIntervalPerBusyHost, kMaxBusyInterval)});
}

void HostMonitor::ScheduleProbe(Endpoint endpoint, Host& host) {
  const int64_t host_count = std::ssize(hosts_);
  Duration interval = std::max(host_count * kIdleIntervalPerHost, kMinIdleInterval);
  if ((host.unanswered_count > 0 || host.candidate_echo_count > 0) && !host.is_dead) {
    interval = kRetryInterval;
  } else if (host.next_vm || host.relay) {
    interval = GetActiveInterval();
  }
  if (is_worker_isolated_) interval = std::min(interval, kMaxIsolatedInterval);
  schedule_.erase({host.next_probe_time, endpoint});
  host.next_probe_time = host.last_probe_time + interval;
  schedule_.emplace(host.next_probe_time, endpoint);
}

std::vector<SilentHost> HostMonitor::ListSilentHosts(Time now) const {
  std::vector<SilentHost> silent_hosts;
  for (const auto& [endpoint, host] : hosts_) {
    const bool is_recent = now <= host.last_probe_time + kMinIdleInterval + kRetryInterval;
    if (host.relay || (HasSearchFailed(host.unanswered_count) && is_recent))
      silent_hosts.push_back({endpoint, host.relay, host.probed_vm});
  }
  std::ranges::sort(silent_hosts);
  return silent_hosts;
}

}  // namespace shardnat::shard
