#include "tunnel/next_hop_monitor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardnat::tunnel {
namespace {

// For this long after a duplicate, a path is expected to make more.
constexpr Duration kDuplicationWindow = 10s;

}  // namespace

NextHopMonitor::NextHopMonitor(const Settings& settings, Random random, Delegate& delegate)
    : settings_(settings), random_(std::move(random)), delegate_(delegate) {
  SHARDNAT_CHECK(settings.miss_count >= 1 &&
                 std::cmp_less(settings.miss_count, kReportedRoundCount));
}

void NextHopMonitor::AddNextHop(Time now, NextHopId id) {
  const auto round = static_cast<Round>(random_());
  SHARDNAT_CHECK(next_hops_
                     .emplace(id, NextHop{.quality = PathQuality(settings_.health_period),
                                          .current_round = round,
                                          .round_start_time = now,
                                          .echoed_round = round - 1,
                                          .stalls = StallHistory(settings_.health_period)})
                     .second);
  delegate_.StartRound(id, round);
  // A next hop counts no datagram before its first probe.
  EndRound(now, id, next_hops_.at(id));
}

void NextHopMonitor::RemoveNextHop(NextHopId id) {
  NextHop& next_hop = next_hops_.at(id);
  RecountLastRound(id, next_hop);
  next_hop.rounds.push_back(
      {.round = next_hop.current_round,
       .start_time = next_hop.round_start_time,
       .datagram_count = delegate_.CountDatagrams(id, next_hop.current_round)});
  for (EndedRound& round : next_hop.rounds) ReplayRound(id, round);
  next_hops_.erase(id);
}

void NextHopMonitor::HandleEcho(Time now, NextHopId id, const Probe& echo) {
  NextHop& next_hop = next_hops_.at(id);
  if (const Round lag = next_hop.echoed_round - echo.round; lag < kReportedRoundCount) {
    if (!next_hop.recent_echoes.test(lag)) next_hop.quality.RecordOvertakenEcho();
    next_hop.recent_echoes.set(lag);
    return;
  }
  const Round advance = echo.round - next_hop.echoed_round;
  if (advance >= next_hop.current_round - next_hop.echoed_round || next_hop.rounds.empty() ||
      echo.round - next_hop.rounds.front().round >= next_hop.rounds.size()) {
    return;
  }
  next_hop.echoed_round = echo.round;
  (next_hop.recent_echoes <<= advance).set(0);
  next_hop.has_echoed = true;
  next_hop.miss_count = 0;
  const size_t index = echo.round - next_hop.rounds.front().round;
  const Time probe_time = next_hop.rounds[index].probe_time;
  if (std::exchange(next_hop.late_tick_count, 0) >= settings_.miss_count && advance == 1 &&
      now - probe_time <= next_hop.round_trip + next_hop.quality.GetMaxRoundTrip()) {
    next_hop.stalls.RecordStall(now, now - probe_time);
  }
  if (!next_hop.is_up) {
    next_hop.round_trip = now - probe_time;
    if (advance > 1 && next_hop.has_failed) next_hop.missing_echo_count = settings_.miss_count;
    next_hop.is_up = --next_hop.missing_echo_count == 0;
  }
  next_hop.round_trip_deviation +=
      (std::chrono::abs(now - probe_time - next_hop.round_trip) - next_hop.round_trip_deviation) /
      8;
  next_hop.round_trip += (now - probe_time - next_hop.round_trip) / 8;
  next_hop.quality.RecordEcho(now, now - probe_time, advance);
  next_hop.echoed_state = {echo.impairment != 0 ? PathHealth::kDegraded : PathHealth::kHealthy,
                           echo.route_count, (echo.impairment & Probe::kFailingRouteFlag) != 0,
                           static_cast<uint8_t>(echo.impairment / Probe::kUnhealthyRouteUnit)};
  next_hop.has_stopped_worker = (echo.worker_lag_us & Probe::kStoppedWorkerFlag) != 0;
  Time& answered_probe_time = answered_probe_times_[next_hop.GetKind()];
  answered_probe_time = std::max(answered_probe_time, probe_time);
  ReportState(now, id, next_hop);

  RecountLastRound(id, next_hop);
  // The probe arrived after `probe_time`, so this errs towards a replay. So does the margin for a
  // clock that is 5% slower, on which a stopped worker would seem to advance.
  const Duration lag = std::chrono::microseconds(echo.worker_lag_us & ~Probe::kStoppedWorkerFlag);
  const Time finished_time = lag == 0s ? kNever : probe_time - lag - lag / 16;
  for (size_t position = 0; position <= index; ++position) {
    EndedRound& round = next_hop.rounds[position];
    round.borders_outage |= advance > 1 && index - position < advance;
    if (round.confirmation_time == kNever) ResolveRound(now, id, echo, round);
    if (round.confirmation_time != kNever && round.confirmation_time <= finished_time) {
      round.class_mask = 0;
      next_hop.quality.RecordDatagrams(0, std::exchange(round.missing_count, 0));
    }
  }
  for (size_t count = 0; count <= index && next_hop.rounds.front().class_mask == 0; ++count) {
    next_hop.rounds.pop_front();
  }
}

void NextHopMonitor::ResolveRound(Time now, NextHopId id, const Probe& echo, EndedRound& round) {
  const Round age = echo.round - round.round;
  const RoundReport report = age < kReportedRoundCount ? echo.rounds[age] : RoundReport();
  // Negative if the network has duplicated a datagram.
  const int missing_count = static_cast<int16_t>(round.datagram_count - report.datagram_count);
  if (missing_count < 0) next_hops_.at(id).duplicate_time = now;
  // A duplicate can complete the count while a datagram for the worker is still in transit.
  const bool may_be_incomplete =
      missing_count > 0 || next_hops_.at(id).duplicate_time > now - kDuplicationWindow;
  if (may_be_incomplete && std::cmp_less(age, settings_.miss_count)) return;
  const bool is_counted = round.MayBeReplayed() && age < kReportedRoundCount;
  round.missing_count = is_counted ? std::max(missing_count, 0) : 0;
  round.confirmation_time = now;
  PathQuality& quality = next_hops_.at(id).quality;
  if (is_counted) quality.RecordDatagrams(round.datagram_count, 0);
  quality.RecordMissingDatagrams(round.missing_count);
  if (missing_count <= 0) {
    round.class_mask &= report.worker_class_mask;
  } else if (round.borders_outage) {
    quality.RecordDatagrams(0, std::exchange(round.missing_count, 0));
    ReplayRound(id, round);
  }
}

Time NextHopMonitor::Poll(Time now) {
  if (IsIdle()) ScheduleTick(now);
  if (now >= tick_time_) {
    RunTick(now);
    ScheduleTick(now);
  }
  return tick_time_;
}

void NextHopMonitor::ScheduleTick(Time now) {
  tick_time_ = next_idle_probe_time_;
  for (const auto& [id, next_hop] : next_hops_) {
    if (!IsIdle()) break;
    const bool may_fail =
        next_hop.is_up && next_hop.HasUnansweredProbe() && !next_hop.quality.IsLate(now);
    tick_time_ = std::min(tick_time_, may_fail ? Time::min() : GetProbeTime(now, id, next_hop));
  }
  tick_time_ = std::max(tick_time_, earliest_tick_time_);
}

void NextHopMonitor::RunTick(Time now) {
  // After a stall, the missed ticks are skipped, because a burst of them would shorten the timeout.
  earliest_tick_time_ =
      std::max(tick_time_ + settings_.probe_interval, now + settings_.probe_interval * 3 / 4);
  const bool needs_witnesses = DetectFailures(now);
  const bool is_idle_probe_due = now >= next_idle_probe_time_;
  if (is_idle_probe_due) next_idle_probe_time_ = now + settings_.idle_probe_interval;
  bool needs_spare_witness = needs_witnesses;
  for (auto& [id, next_hop] : next_hops_) {
    RecountLastRound(id, next_hop);
    while (!next_hop.rounds.empty() &&
           next_hop.rounds.front().probe_time <= now - settings_.max_packet_age) {
      next_hop.rounds.pop_front();
    }
    const bool is_witness = next_hop.is_spare ? next_hop.is_up && !IsOverdue(now, next_hop) &&
                                                    std::exchange(needs_spare_witness, false)
                                              : needs_witnesses;
    if ((is_witness && !HasEnoughProbes(now, next_hop) &&
         now >= std::max(GetEarliestProbeTime(id, next_hop), GetTurnTime(id, next_hop))) ||
        is_idle_probe_due || now >= GetProbeTime(now, id, next_hop)) {
      EndRound(now, id, next_hop);
    }
    next_hop.has_echoed = false;
    for (EndedRound& round : next_hop.rounds) {
      // Of a confirmed round, only what the fast path has left to the worker remains.
      if (next_hop.is_up ? next_hop.has_stopped_worker && round.confirmation_time != kNever
                         : next_hop.has_failed) {
        ReplayRound(id, round);
      }
    }
  }
}

bool NextHopMonitor::DetectFailures(Time now) {
  const bool has_any_echoed =
      std::ranges::any_of(next_hops_, [](const auto& entry) { return entry.second.has_echoed; });
  std::array<int, kKindCount> up_counts{};
  for (const auto& [id, next_hop] : next_hops_) up_counts[next_hop.GetKind()] += next_hop.is_up;
  const auto is_suspected = [&](const NextHop& next_hop) {
    return next_hop.is_up && !next_hop.has_echoed && IsOverdue(now, next_hop);
  };
  const auto has_timed_out = [&](const NextHop& next_hop) {
    return has_any_echoed && next_hop.miss_count >= settings_.miss_count;
  };
  std::array<bool, kKindCount> has_failure{};
  for (auto& [id, next_hop] : next_hops_) {
    if (!is_suspected(next_hop)) continue;
    next_hop.late_tick_count += has_any_echoed;
    if (GetUnansweredProbeTime(next_hop) < now - next_hop.stalls.GetJitter(now)) {
      next_hop.miss_count += has_any_echoed;
    }
    // A router's echoes say nothing about a queue on the path to all shards.
    const bool may_be_queued = up_counts[next_hop.GetKind()] > 1 && !IsOvertaken(next_hop) &&
                               !next_hop.quality.IsLate(now);
    has_failure[next_hop.GetKind()] |= has_timed_out(next_hop) && !may_be_queued;
  }
  bool needs_witnesses = false;
  for (auto& [id, next_hop] : next_hops_) {
    if (is_suspected(next_hop)) {
      // Timed-out next hops of a kind fail in one tick, so that none receives another's copies.
      if (has_timed_out(next_hop) && has_failure[next_hop.GetKind()]) {
        next_hop.is_up = false;
        next_hop.has_failed = true;
        next_hop.missing_echo_count = settings_.miss_count;
      } else {
        // While nobody answers, more probes would prove nothing.
        needs_witnesses |= (has_any_echoed || !next_hop.quality.IsLate(now)) &&
                           DeservesWitnesses(now, id, next_hop);
      }
    }
    ReportState(now, id, next_hop);
  }
  return needs_witnesses;
}

Time NextHopMonitor::GetTurnTime(NextHopId id, const NextHop& next_hop) const {
  const auto turn_count = static_cast<int>((next_hops_.size() - 1) / kMaxProbesPerInterval + 1);
  if (turn_count == 1 || (next_hop.is_up && next_hop.miss_count > 0)) return Time::min();
  return GetNextMultiple(next_hop.round_start_time, turn_count * settings_.probe_interval,
                         id % turn_count * settings_.probe_interval);
}

Time NextHopMonitor::GetProbeTime(Time now, NextHopId id, const NextHop& next_hop) const {
  if (next_hop.IsRecovering()) return Time::min();
  // A lossy path that seems down must not have to wait for an idle probe.
  constexpr Round kMaxRetryCount = 16;
  const bool has_just_failed =
      !next_hop.is_up && next_hop.current_round - next_hop.echoed_round <= kMaxRetryCount;
  const bool needs_verdict = next_hop.is_spare ? next_hop.is_up && next_hop.miss_count > 0
                                               : next_hop.quality.NeedsProbes(now);
  return has_just_failed || needs_verdict || HasUnconfirmedDatagrams(id, next_hop)
             ? std::max({next_hop.round_start_time + settings_.min_round_duration,
                         GetEarliestProbeTime(id, next_hop), GetTurnTime(id, next_hop)})
             : kNever;
}

void NextHopMonitor::EndRound(Time now, NextHopId id, NextHop& next_hop) {
  const Round round = next_hop.current_round++;
  delegate_.StartRound(id, next_hop.current_round);
  next_hop.rounds.push_back({.round = round,
                             .start_time = std::exchange(next_hop.round_start_time, now),
                             .probe_time = now});
  RecountLastRound(id, next_hop);
  replay_budget_.RecordDatagrams(now, next_hop.rounds.back().datagram_count);
  next_hop.quality.RecordProbe(now);
  delegate_.SendProbe(id, round);
}

void NextHopMonitor::RecountLastRound(NextHopId id, NextHop& next_hop) {
  if (next_hop.rounds.empty()) return;
  EndedRound& round = next_hop.rounds.back();
  round.datagram_count = delegate_.CountDatagrams(id, round.round);
}

void NextHopMonitor::ReplayRound(NextHopId id, EndedRound& round) {
  if (!round.MayBeReplayed()) return;
  const Replay replay{id, round.round, std::exchange(round.class_mask, 0), round.start_time};
  if (next_hops_.at(id).quality.IsCongested()) return;
  // Of a confirmed round, only the worker's few datagrams are sent again.
  if (replay.class_mask != EndedRound().class_mask ||
      replay_budget_.TryCharge(round.datagram_count))
    delegate_.ReplayDatagrams(replay);
}

void NextHopMonitor::ReportState(Time now, NextHopId id, NextHop& next_hop) {
  NextHopState state = next_hop.is_up ? next_hop.echoed_state : NextHopState();
  if (next_hop.is_up && next_hop.quality.IsDegraded(now)) {
    state.has_both_faults = state.health == PathHealth::kDegraded;
    state.health = PathHealth::kDegraded;
  }
  state.is_failing |= next_hop.quality.IsFailing(now);
  if (next_hop.is_up && next_hop.has_stopped_worker) state = {.only_translates = true};
  state.is_dropping = state.IsUp() && next_hop.quality.IsDropping();
  state.has_full_queue = state.IsUp() && next_hop.quality.HasFullQueue();
  if (state != next_hop.state)
    delegate_.HandleStateChange(id, std::exchange(next_hop.state, state));
}

Time NextHopMonitor::GetUnansweredProbeTime(const NextHop& next_hop) {
  if (next_hop.rounds.empty() || !next_hop.HasUnansweredProbe()) return kNever;
  const Round index = next_hop.echoed_round + 1 - next_hop.rounds.front().round;
  return index < next_hop.rounds.size() ? next_hop.rounds[index].probe_time : Time::min();
}

Time NextHopMonitor::GetEarliestProbeTime(NextHopId id, const NextHop& next_hop) const {
  constexpr int kProbesPerWait = 4;
  const Time probe_time = GetUnansweredProbeTime(next_hop);
  if (probe_time == kNever || IsOvertaken(next_hop) ||
      delegate_.CountDatagrams(id, next_hop.current_round) != 0)
    return Time::min();
  const Time start_time = next_hop.round_start_time;
  return start_time + (start_time - std::max(probe_time, start_time - settings_.max_packet_age)) /
                          kProbesPerWait;
}

bool NextHopMonitor::IsOvertaken(const NextHop& next_hop) const {
  return answered_probe_times_[next_hop.GetKind()] > GetUnansweredProbeTime(next_hop);
}

bool NextHopMonitor::IsOverdue(Time now, const NextHop& next_hop) {
  return GetUnansweredProbeTime(next_hop) < now - next_hop.round_trip;
}

bool NextHopMonitor::DeservesWitnesses(Time now, NextHopId id, const NextHop& next_hop) const {
  // With the shortest rounds, witnesses add nothing to the rate of probes under load.
  if (settings_.min_round_duration <= settings_.probe_interval) return true;
  const bool is_in_use = HasUnconfirmedDatagrams(id, next_hop);
  if (next_hop.is_spare && !is_in_use) return false;
  const Duration max_allowance = next_hop.quality.GetMaxRoundTrip() / 2;
  const Duration allowance =
      is_in_use ? std::min(4 * next_hop.round_trip_deviation, max_allowance) : max_allowance;
  return GetUnansweredProbeTime(next_hop) < now - next_hop.round_trip - allowance;
}

bool NextHopMonitor::HasEnoughProbes(Time now, const NextHop& next_hop) const {
  const Round unanswered_count = next_hop.current_round - next_hop.echoed_round - 1;
  return settings_.min_round_duration > settings_.probe_interval && next_hop.is_up &&
         !IsOverdue(now, next_hop) && std::cmp_greater(unanswered_count, settings_.miss_count);
}

bool NextHopMonitor::HasUnconfirmedDatagrams(NextHopId id, const NextHop& next_hop) const {
  return std::ranges::any_of(next_hop.rounds, &EndedRound::MayBeReplayed) ||
         delegate_.CountDatagrams(id, next_hop.current_round) != 0;
}

Time NextHopMonitor::GetOldestUnconfirmedTime(NextHopId id) const {
  const NextHop& next_hop = next_hops_.at(id);
  const auto round = std::ranges::find_if(next_hop.rounds, &EndedRound::MayBeReplayed);
  return round != next_hop.rounds.end() ? round->start_time : next_hop.round_start_time;
}

}  // namespace shardnat::tunnel
