#include "host/router_paths.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/mix_bits.h"
#include "tunnel/host_probe_key.h"

namespace shardnat::host {
namespace {

using tunnel::Buffer;
using tunnel::HopHeader;
using wire::LinkCounter;

// Probes grow as hosts x routers, so rounds are long. A failure is found within 40 ms.
constexpr Duration kProbeInterval = 3ms;
constexpr Duration kMinRoundDuration = 25ms;
constexpr int kMissCount = 4;
constexpr Duration kIdleProbeInterval = 500ms;
// Only for the status, which also has to show the silence of all routers. It spans two probes.
constexpr Duration kMaxReportedSilence = kIdleProbeInterval + 50ms;
// A host avoids slow paths only among this many routers of its own. If most routers are slow, the
// others then get a bounded multiple of their share, and not the load that would slow them too.
constexpr size_t kCandidateCount = 3;

}  // namespace

RouterPaths::RouterPaths(const HostConfig& config, Random random, HostEntry& host,
                         DatagramSender& sender, std::vector<CopySource*> copy_sources,
                         DatagramPredicate is_copy_obsolete)
    : path_(tunnel::GetHostPath(config.id)),
      slice_addresses_(config.slice_addresses),
      max_packet_age_(config.link.max_packet_age),
      host_(host),
      sender_(sender),
      copy_sources_(std::move(copy_sources)),
      is_copy_obsolete_(std::move(is_copy_obsolete)),
      monitor_({kProbeInterval, kMinRoundDuration, kIdleProbeInterval, kMissCount, max_packet_age_,
                config.link.health_period},
               std::move(random), *this) {
  host_.settings.path = path_;
  host_.settings.first_slice_endpoint =
      slice_addresses_ ? slice_addresses_->GetEndpoint(SliceId{0}) : Endpoint();
  if (slice_addresses_) host_.router_choice = 0;
  SetRouters(config.routers);
}

void RouterPaths::SetRouters(std::span<const wire::RouterAddress> routers) {
  for (auto& [id, router] : routers_) router.is_listed = false;
  for (const wire::RouterAddress& address : routers) {
    Router& router = routers_[ToNumber(address.id)];
    router.endpoint = GetWorkerEndpoint(address.endpoint, 0, SocketIndex::kSecondary);
    router.is_listed = true;
  }
  SelectRouter();
}

void RouterPaths::SetProbeKey(const tunnel::AttachmentKeys& keys) {
  if (probe_keys_[0] && probe_keys_[0]->key == keys.probe_key) return;
  probe_keys_[1] = std::exchange(probe_keys_[0], ProbeKey{keys.id.key_id, keys.probe_key});
}

void RouterPaths::SelectRouter() {
  if (slice_addresses_) return;
  // The first choice spreads even a few hosts evenly, and the hash those of a failed router.
  const NextHopId first_choice =
      std::next(routers_.begin(), ToNumber(path_) % std::ssize(routers_))->first;
  // Until a router answers, an earlier agent's choice is the best guess.
  const bool is_starting = first_echo_time_ == kNever;
  const RouterChoice previous = GetRouterChoice(host_);
  const auto get_preference = [&](NextHopId id) {
    const Router& router = routers_.at(id);
    return std::tuple(router.is_listed, router.state.IsUp(), router.state.route_count,
                      is_starting && router.endpoint == Endpoint{previous.address, previous.port},
                      id == first_choice, MixBits(uint64_t{ToNumber(path_)} << 32 | id));
  };
  std::vector<NextHopId> candidates;
  candidates.reserve(routers_.size());
  for (const auto& [id, router] : routers_) candidates.push_back(id);
  std::ranges::sort(candidates, std::greater(), get_preference);
  candidates.resize(std::min(candidates.size(), kCandidateCount));
  for (auto& [id, router] : routers_) router.is_spare = std::ranges::count(candidates, id) == 0;
  selected_router_ = *std::ranges::max_element(candidates, {}, [this](NextHopId id) {
    return std::pair(routers_.at(id).is_listed, routers_.at(id).state.GetRank());
  });
  const Router& router = routers_.at(selected_router_);
  RouterChoice choice{router.endpoint.address, router.endpoint.port,
                      static_cast<uint8_t>(selected_router_)};
  if (std::ranges::count_if(routers_, [](const auto& entry) { return entry.second.is_listed; }) >
      1) {
    if (router.state.IsUp()) choice.mode = RouterChoice::Mode::kCountedCopies;
    if (is_starting) choice.mode = RouterChoice::Mode::kUncountedCopies;
  }
  tunnel::StoreShared(host_.router_choice, std::bit_cast<uint64_t>(choice));
}

bool RouterPaths::HasHealthyRouter() const {
  return slice_addresses_ || !routers_.at(selected_router_).state.is_failing;
}

void RouterPaths::SendMessage(uint64_t path_hash, const tunnel::AttachedHeader& header,
                              const tunnel::MacKey& key, Bytes body) {
  const auto append = [&](Buffer& buffer) {
    tunnel::AppendAttachedDatagram(tunnel::Type::kHostMessage, header, key, body, buffer);
  };
  batch_.AddDatagram(GetFabricEndpoint(host_, GetRouterChoice(host_), header.hop.slice),
                     SocketIndex::kPrimary, append, path_hash % DatagramTrain::kFlowPortCount);
  if (!slice_addresses_) counters_.Add(LinkCounter::kDatagramsSent);
}

bool RouterPaths::HandleEcho(Time now, Time arrival_time, const tunnel::Probe& echo) {
  const bool is_authentic = std::ranges::any_of(probe_keys_, [&](const auto& key) {
    return key && key->id == echo.key_id && tunnel::IsAuthentic(echo, key->key);
  });
  if (!is_authentic) return false;
  now_ = now;
  // Each router's rounds start at a random number, so the round names the router. The source
  // address would not be authenticated.
  const auto max_round_lag = static_cast<tunnel::Round>(max_packet_age_ / kProbeInterval) + 1;
  for (auto& [id, router] : routers_) {
    if (!router.is_monitored || GetRounds(id).round - 1 - echo.round > max_round_lag) continue;
    router.first_unanswered_time = kNever;
    monitor_.HandleEcho(arrival_time, id, echo);
  }
  return true;
}

Time RouterPaths::Poll(Time now) {
  now_ = now;
  for (auto& [id, router] : routers_) {
    if (router.is_listed && probe_keys_[0] && !std::exchange(router.is_monitored, true)) {
      monitor_.AddNextHop(now, id);
    } else if (!router.is_listed && router.is_monitored) {
      router.state = {};
      monitor_.RemoveNextHop(id);
      for (CopySource* source : copy_sources_)
        source->DiscardCopiesBefore(static_cast<RouterId>(id), kNever);
    }
    if (router.is_listed && router.is_monitored) monitor_.SetSpare(id, router.is_spare);
  }
  std::erase_if(routers_, [](const auto& entry) { return !entry.second.is_listed; });
  const Time probe_time = monitor_.Poll(now);
  const Time deadline = std::min(probe_time, ResolveStartupCopies());
  for (auto& [id, router] : routers_) {
    const Time oldest_time = has_startup_copies_ || !router.is_monitored
                                 ? now - max_packet_age_
                                 : monitor_.GetOldestUnconfirmedTime(id);
    for (CopySource* source : copy_sources_) {
      source->DiscardCopiesBefore(static_cast<RouterId>(id), oldest_time);
    }
  }
  batch_.Flush(sender_);
  return deadline;
}

// The data path sends before a new agent knows which routers work.
Time RouterPaths::ResolveStartupCopies() {
  if (first_echo_time_ == kNever || !has_startup_copies_) return kNever;
  const Time end_time = first_echo_time_ + kMissCount * kProbeInterval;
  if (now_ < end_time) return end_time;
  for (auto& [id, router] : routers_) {
    if (!router.state.IsUp()) SendCopies(id, std::nullopt, now_ - max_packet_age_);
  }
  has_startup_copies_ = false;
  return kNever;
}

wire::LinkSetStatus RouterPaths::GetStatus() const {
  wire::LinkSetStatus status;
  Counters<LinkCounter> counters = counters_;
  for (const CopySource* source : copy_sources_) {
    counters.Add(LinkCounter::kReplayRingOverflows, source->GetOverflowCount());
  }
  counters.AddTo(status.counters);
  if (!probe_keys_[0]) return status;
  for (const auto& [id, router] : routers_) {
    constexpr std::array kStatesByHealth = {wire::LinkState::kDown, wire::LinkState::kDegraded,
                                            wire::LinkState::kUp};
    const bool is_silent = router.first_unanswered_time < now_ - kMaxReportedSilence;
    status.links.push_back({wire::MakePeerId(static_cast<RouterId>(id), 0), router.endpoint,
                            kStatesByHealth[is_silent ? 0 : ToNumber(router.state.health)]});
  }
  return status;
}

void RouterPaths::StartRound(NextHopId next_hop, tunnel::Round round) {
  RouterRounds& rounds = GetRounds(next_hop);
  tunnel::StoreShared(rounds.GetDatagramCount(round), 0);
  tunnel::StoreShared(rounds.round, round);
}

uint16_t RouterPaths::CountDatagrams(NextHopId next_hop, tunnel::Round round) {
  return tunnel::LoadShared(GetRounds(next_hop).GetDatagramCount(round));
}

void RouterPaths::SendProbe(NextHopId next_hop, tunnel::Round round) {
  const std::optional<ProbeKey>& key = probe_keys_[0];
  if (!key) return;
  Time& first_unanswered_time = routers_.at(next_hop).first_unanswered_time;
  first_unanswered_time = std::min(first_unanswered_time, now_);
  batch_.AddDatagram(routers_.at(next_hop).endpoint, SocketIndex::kPrimary, [&](Buffer& buffer) {
    tunnel::AppendProbe(path_, round, key->id, key->key, buffer);
  });
}

void RouterPaths::HandleStateChange(NextHopId next_hop, tunnel::NextHopState /*previous_state*/) {
  Router& router = routers_.at(next_hop);
  router.state = monitor_.GetState(next_hop);
  if (router.state.IsUp()) first_echo_time_ = std::min(first_echo_time_, now_);
  if (!router.state.IsUp()) counters_.Add(LinkCounter::kLinkFailures);
  SelectRouter();
}

void RouterPaths::ReplayDatagrams(const tunnel::NextHopMonitor::Replay& replay) {
  const Router& router = routers_.at(replay.next_hop);
  // A live router has dropped a part of the round, most likely from overload. A copy of the whole
  // round would add to that.
  if (router.state.IsUp()) return;
  SendCopies(replay.next_hop, replay.round, replay.start_time);
}

void RouterPaths::SendCopies(NextHopId router, std::optional<tunnel::Round> round,
                             Time start_time) {
  for (CopySource* source : copy_sources_) {
    source->VisitCopies(static_cast<RouterId>(router), round, start_time,
                        std::bind_front(&RouterPaths::SendCopy, this));
  }
}

void RouterPaths::SendCopy(Time send_time, Bytes datagram) {
  const auto original = LoadUnaligned<HopHeader>(datagram.data());
  const Duration age = std::max(now_ - send_time, Duration{}) + original.age_us * 1us;
  if (age > max_packet_age_ || is_copy_obsolete_(datagram)) return;
  const HopHeader hop{.flags = HopHeader::kCopyFlag,
                      .slice = original.slice,
                      .age_us = static_cast<uint32_t>(age / 1us)};
  batch_.AddDatagram(routers_.at(selected_router_).endpoint, SocketIndex::kPrimary,
                     [&](Buffer& buffer) {
                       buffer.insert(buffer.end(), datagram.begin(), datagram.end());
                       StoreUnaligned(&buffer[buffer.size() - datagram.size()], hop);
                     });
  counters_.Add(LinkCounter::kFramesReplayed);
}

}  // namespace shardnat::host
