#include "host/router_paths.h"

#include <algorithm>
#include <functional>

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

}  // namespace

RouterPaths::RouterPaths(const HostConfig& config, Random random, DatagramSender& sender,
                         DatagramPredicate is_copy_obsolete)
    : path_(tunnel::GetHostPath(config.id)),
      slice_addresses_(config.slice_addresses),
      max_packet_age_(config.link.max_packet_age),
      max_copy_byte_count_(config.link.replay_ring_bytes),
      sender_(sender),
      is_copy_obsolete_(std::move(is_copy_obsolete)),
      monitor_({kProbeInterval, kMinRoundDuration, kIdleProbeInterval, kMissCount, max_packet_age_,
                config.link.health_period},
               std::move(random), *this) {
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
  const auto get_rank = [&](const auto& entry) {
    const auto& [id, router] = entry;
    return std::tuple(router.is_listed, router.state.GetRank(), id == first_choice,
                      MixBits(uint64_t{ToNumber(path_)} << 32 | id));
  };
  selected_router_ = std::ranges::max_element(routers_, {}, get_rank)->first;
}

bool RouterPaths::HasHealthyRouter() const {
  return slice_addresses_ || !routers_.at(selected_router_).state.is_failing;
}

void RouterPaths::SendDatagram(Time now, uint64_t flow_hash, tunnel::Type type,
                               tunnel::AttachedHeader header, const tunnel::MacKey& key,
                               Bytes body) {
  const auto port_index = flow_hash % DatagramTrain::kFlowPortCount;
  if (slice_addresses_) {
    const auto append = [&](Buffer& buffer) {
      tunnel::AppendAttachedDatagram(type, header, key, body, buffer);
    };
    return batch_.AddDatagram(slice_addresses_->GetEndpoint(header.hop.slice),
                              SocketIndex::kPrimary, append, port_index);
  }
  Router& router = routers_.at(selected_router_);
  // The agent repeats its messages itself.
  const bool is_starting = first_echo_time_ == kNever;
  const bool keeps_copy = routers_.size() > 1 && (router.state.IsUp() || is_starting) &&
                          type == tunnel::Type::kOutbound;
  if (keeps_copy && !is_starting) {
    header.hop.path = path_;
    header.hop.round = router.round;
    ++router.GetDatagramCount(router.round);
  }
  const auto append = [&](Buffer& buffer) {
    const size_t offset = buffer.size();
    tunnel::AppendAttachedDatagram(type, header, key, body, buffer);
    if (!keeps_copy) return;
    CopyStore& copies = is_starting ? router.startup_copies : router.copies;
    counters_.Add(LinkCounter::kReplayRingOverflows,
                  copies.AddCopy({now, flow_hash, is_starting ? 0 : router.round},
                                 Bytes(buffer).subspan(offset), max_copy_byte_count_));
  };
  batch_.AddDatagram(router.endpoint, SocketIndex::kPrimary, append, port_index);
  counters_.Add(LinkCounter::kDatagramsSent);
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
    if (!router.is_monitored || router.round - 1 - echo.round > max_round_lag) continue;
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
    }
  }
  std::erase_if(routers_, [](const auto& entry) { return !entry.second.is_listed; });
  const Time probe_time = monitor_.Poll(now);
  const Time deadline = std::min(probe_time, ResolveStartupCopies());
  for (auto& [id, router] : routers_) {
    if (router.is_monitored)
      router.copies.DiscardCopiesBefore(monitor_.GetOldestUnconfirmedTime(id));
  }
  batch_.Flush(sender_);
  return deadline;
}

// An agent starts with the packets that wait in its devices, before it knows which routers work.
Time RouterPaths::ResolveStartupCopies() {
  if (first_echo_time_ == kNever) return kNever;
  const Time end_time = first_echo_time_ + kMissCount * kProbeInterval;
  if (now_ < end_time) return end_time;
  for (auto& [id, router] : routers_) {
    if (!router.state.IsUp())
      router.startup_copies.VisitRound(0, std::bind_front(&RouterPaths::SendCopy, this));
    router.startup_copies.DiscardCopiesBefore(kNever);
  }
  return kNever;
}

wire::LinkSetStatus RouterPaths::GetStatus() const {
  wire::LinkSetStatus status;
  counters_.AddTo(status.counters);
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
  Router& router = routers_.at(next_hop);
  router.round = round;
  router.GetDatagramCount(round) = 0;
}

uint16_t RouterPaths::CountDatagrams(NextHopId next_hop, tunnel::Round round) {
  return routers_.at(next_hop).GetDatagramCount(round);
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
  router.copies.VisitRound(replay.round, std::bind_front(&RouterPaths::SendCopy, this));
}

void RouterPaths::SendCopy(const CopyStore::Header& copy, Bytes datagram) {
  const auto original = LoadUnaligned<HopHeader>(datagram.data());
  const Duration age = now_ - copy.send_time + original.age_us * 1us;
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
