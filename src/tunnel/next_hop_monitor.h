#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <deque>
#include <map>
#include <tuple>

#include "base/random.h"
#include "base/time.h"
#include "tunnel/format.h"
#include "tunnel/path_health.h"
#include "tunnel/path_quality.h"
#include "tunnel/replay_budget.h"
#include "tunnel/stall_history.h"

namespace shardnat::tunnel {

struct NextHopState {
  bool IsUp() const { return health != PathHealth::kDown; }
  // Orders routers. A slow path is better than a router that lacks a route.
  auto GetDetourRank() const {
    return std::tuple(IsUp(), route_count, health, !has_both_faults, !AreMostRoutesUnhealthy());
  }
  // For hosts, which leave a few unhealthy routes to the router's detour. Among many shards most
  // routers have some, and all hosts would select the one that has none.
  auto GetRank() const {
    constexpr int kMinRoutesPerIgnoredRoute = 8;
    NextHopState state = *this;
    if (IsUp() && !has_both_faults && unhealthy_route_count > 0 &&
        unhealthy_route_count < Probe::kMaxUnhealthyRouteCount &&
        unhealthy_route_count * kMinRoutesPerIgnoredRoute < route_count) {
      state.health = PathHealth::kHealthy;
    }
    return state.GetDetourRank();
  }
  // A rank by the exact count would make all senders select one router.
  bool AreMostRoutesUnhealthy() const {
    return unhealthy_route_count >=
           std::min<int>(route_count / 2 + 1, Probe::kMaxUnhealthyRouteCount);
  }
  bool operator==(const NextHopState&) const = default;

  PathHealth health = PathHealth::kDown;  // At most kDegraded for a router that is impaired.
  uint16_t route_count = 0;               // See Probe::route_count.
  bool is_failing = true;                 // Unhealthy, and not only because of a hold-down.
  uint8_t unhealthy_route_count = 0;      // See Probe::kUnhealthyRouteUnit.
  bool has_both_faults = false;           // The router is impaired, and the path to it is degraded.
  bool only_translates = false;  // A shard that is down, but whose fast path still answers.
  bool is_dropping = false;      // See PathQuality::IsDropping().
  bool has_full_queue = false;   // See PathQuality::HasFullQueue().
};

// The sending end of the paths from a router to shards and routers, or from a host to routers. It
// probes each next hop, judges its health, and says which copies to send again. It keeps no
// datagram.
//
// A next hop has failed when it is overdue while others answer. Elapsed time alone proves nothing,
// because the sender's own stall looks the same. See journal/probes-and-replay.md.
class NextHopMonitor {
 public:
  using NextHopId = uint32_t;

  // More next hops than this take turns, in the order of their ids. That bounds the rate of probes,
  // and a failure is noticed up to one turn later.
  static constexpr size_t kMaxProbesPerInterval = 16;

  struct Settings {
    Duration probe_interval = 1ms;  // The shortest, which applies while an echo is overdue.
    Duration min_round_duration{};  // Otherwise, while a next hop has unconfirmed datagrams.
    Duration idle_probe_interval = 100ms;
    // The intervals in which only others answer before a next hop is down. Also the echoes in a row
    // that bring it up again, and the later rounds that may overtake a datagram. 1 to 7.
    int miss_count = 5;
    Duration max_packet_age = 1s;  // An older round is forgotten.
    Duration health_period = 1s;   // See PathQuality and StallHistory.
  };

  // The datagrams of one round whose class is in `class_mask`.
  struct Replay {
    NextHopId next_hop = 0;
    Round round = 0;
    uint32_t class_mask = 0;
    Time start_time;  // None of them was sent earlier.

    bool operator==(const Replay&) const = default;
  };

  // No method may call the monitor, except for its const methods.
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // From now on, the datagrams for `next_hop` must carry `round`.
    virtual void StartRound(NextHopId next_hop, Round round) = 0;
    // How many datagrams have carried `round`, modulo 2^16. It is one of the last three rounds.
    virtual uint16_t CountDatagrams(NextHopId next_hop, Round round) = 0;
    virtual void SendProbe(NextHopId next_hop, Round round) = 0;
    // GetState() has changed. It precedes the replays, so that they can take the new route.
    virtual void HandleStateChange(NextHopId next_hop, NextHopState previous_state) = 0;
    // Called at most once for a round. A datagram that is itself a copy must not be sent again.
    virtual void ReplayDatagrams(const Replay& replay) = 0;
  };

  NextHopMonitor(const Settings& settings, Random random, Delegate& delegate);

  // The next hop is down until its first echo.
  void AddNextHop(Time now, NextHopId id);
  // Replays all that is unconfirmed. No more datagrams may be sent to the next hop.
  void RemoveNextHop(NextHopId id);
  // The sender does not intend to use a spare next hop. So its late echo causes no further probes,
  // and one spare at a time is a witness. See journal/limits-of-scale.md.
  void SetSpare(NextHopId id, bool is_spare) { next_hops_.at(id).is_spare = is_spare; }
  NextHopState GetState(NextHopId id) const { return next_hops_.at(id).state; }

  // `echo` must be authentic. Ignores one that answers no outstanding probe. Call it for all echoes
  // that have arrived before each Poll().
  void HandleEcho(Time now, NextHopId id, const Probe& echo);
  // Returns the time of the next call. While IsIdle(), also call it after sending a datagram and
  // after an echo.
  Time Poll(Time now);
  bool IsIdle() const { return tick_time_ > earliest_tick_time_; }
  // No earlier datagram to `id` will be replayed.
  Time GetOldestUnconfirmedTime(NextHopId id) const;

 private:
  struct EndedRound {
    Round round = 0;
    Time start_time;
    Time probe_time;
    uint16_t datagram_count = 0;
    // If the next hop has lost its XDP program, these may only be waiting in a worker's socket.
    uint16_t missing_count = 0;
    // The classes that may need a replay: all, until the round has arrived in full, and then those
    // that the next hop's worker has not finished.
    uint32_t class_mask = ~uint32_t{0};
    Time confirmation_time = kNever;  // When an echo gave its final count.
    // The probe before or after it had no echo. Otherwise a loss is congestion, which a replay of
    // the whole round would feed.
    bool borders_outage = false;

    bool MayBeReplayed() const { return datagram_count != 0 && class_mask != 0; }
  };

  enum Kind : uint8_t { kShard, kRouter, kKindCount };

  struct NextHop {
    Kind GetKind() const { return echoed_state.route_count == 0 ? kShard : kRouter; }
    // Its next probe follows each echo, so that a false alarm does not last for idle intervals.
    bool IsRecovering() const { return !is_up && has_echoed; }
    bool HasUnansweredProbe() const { return echoed_round + 1 != current_round; }

    PathQuality quality;
    NextHopState state;         // As last reported.
    NextHopState echoed_state;  // What the next hop says about itself.
    Round current_round = 0;
    Time round_start_time;
    Round echoed_round = 0;
    std::bitset<kReportedRoundCount> recent_echoes;  // Bit i is for round `echoed_round` - i.
    // Consecutive, up to the round before `current_round`. The first is unconfirmed or unanswered.
    std::deque<EndedRound> rounds;
    Duration round_trip{};
    Duration round_trip_deviation{};
    StallHistory stalls;
    int late_tick_count = 0;            // Like `miss_count`, but without an allowance for `stalls`.
    Time duplicate_time = Time::min();  // When an echo last counted more datagrams than were sent.
    bool is_spare = false;
    bool is_up = false;
    bool has_failed = false;          // It has been up and then down.
    bool has_stopped_worker = false;  // See Probe::kStoppedWorkerFlag.
    bool has_echoed = false;          // Since the last tick.
    int miss_count = 0;
    int missing_echo_count = 1;  // Until it is up.
  };

  void ScheduleTick(Time now);
  void RunTick(Time now);
  // Counts the misses of overdue next hops. Returns whether others must be probed, as witnesses.
  bool DetectFailures(Time now);
  // The start of its next turn. A next hop that has missed an interval needs none.
  Time GetTurnTime(NextHopId id, const NextHop& next_hop) const;
  Time GetProbeTime(Time now, NextHopId id, const NextHop& next_hop) const;
  void EndRound(Time now, NextHopId id, NextHop& next_hop);
  // A CPU can still add to a round that has just ended.
  void RecountLastRound(NextHopId id, NextHop& next_hop);
  void ResolveRound(Time now, NextHopId id, const Probe& echo, EndedRound& round);
  void ReplayRound(NextHopId id, EndedRound& round);
  void ReportState(Time now, NextHopId id, NextHop& next_hop);
  // Of the first unanswered probe: kNever without one, and Time::min() if it is forgotten.
  static Time GetUnansweredProbeTime(const NextHop& next_hop);
  // Probes that wait in a congested queue must not fill it, so empty rounds grow with that wait.
  Time GetEarliestProbeTime(NextHopId id, const NextHop& next_hop) const;
  // Whether a next hop of its kind has answered a probe that was sent after its first unanswered
  // one.
  bool IsOvertaken(const NextHop& next_hop) const;
  static bool IsOverdue(Time now, const NextHop& next_hop);
  // Whether an overdue next hop is late enough to probe all others. Some of their echoes are late
  // too, and must rarely be that late, or the probes would sustain themselves.
  bool DeservesWitnesses(Time now, NextHopId id, const NextHop& next_hop) const;
  // Whether a witness on a long path already has enough probes in transit for a verdict.
  bool HasEnoughProbes(Time now, const NextHop& next_hop) const;
  bool HasUnconfirmedDatagrams(NextHopId id, const NextHop& next_hop) const;

  const Settings settings_;
  Random random_;
  Delegate& delegate_;
  std::map<NextHopId, NextHop> next_hops_;
  ReplayBudget replay_budget_;
  // When the latest probe with an echo was sent.
  std::array<Time, kKindCount> answered_probe_times_ = {Time::min(), Time::min()};
  Time earliest_tick_time_ = Time::min();
  Time tick_time_ = Time::min();
  Time next_idle_probe_time_ = Time::min();
};

}  // namespace shardnat::tunnel
