#include "load/checker/loss_causes.h"

#include <algorithm>

namespace shardnat::load {
namespace {

// A first packet can wait this long for its commit before it is refused.
constexpr Micros kMaxCommitWait = 600ms;
constexpr Micros kMinSilence = 400ms;
constexpr double kMinWidespreadFraction = 0.25;
constexpr Micros kMinSlowDelay = 200ms;
constexpr int kMinSlowPercentage = 25;

// Whether `fault` was in effect, or a crashed node absent, at some time in `interval`.
bool IsInEffect(const ObservedRun& run, const Fault& fault, Interval interval) {
  const Micros end = run.GetRecord().events[fault.event_index].interval.end + run.GetClockError();
  return interval.Overlaps({fault.interval.begin, end + kTransitMargin});
}

// Collective. Returns each slice with the seconds in which many of its first packets were slow.
std::set<std::pair<Ipv4Address, int64_t>> FindSlowSeconds(const ObservedRun& run) {
  const std::map<Ipv4Address, size_t> slices = run.GetRoutes().NumberPrefixes();
  const int64_t second_count = run.GetWorkload().phases.GetEnd() / 1s + 1;
  // 100 for each slow flow, less kMinSlowPercentage for each flow.
  std::vector<int64_t> scores(slices.size() * second_count);
  for (const FlowRecord& flow : run.GetRecord().flows) {
    const auto slice = run.GetRoutes().FindPrefix(flow.public_address);
    if (!slice || flow.has_lost_first_packet || flow.start / 1s >= second_count) continue;
    scores[slices.at(slice->base) * second_count + flow.start / 1s] +=
        (flow.admit - flow.start >= kMinSlowDelay ? 100 : 0) - kMinSlowPercentage;
  }
  run.GetParts().SumRows(scores);
  std::set<std::pair<Ipv4Address, int64_t>> slow_seconds;
  for (const auto& [slice, index] : slices) {
    for (int64_t second = 0; second < second_count; ++second) {
      if (scores[index * second_count + second] > 0) slow_seconds.emplace(slice, second);
    }
  }
  return slow_seconds;
}

}  // namespace

LossCauses::LossCauses(const ObservedRun& run) : run_(run), slow_seconds_(FindSlowSeconds(run)) {
  const RunRecord& record = run.GetRecord();
  const std::map<Ipv4Address, size_t> slices = run.GetRoutes().NumberPrefixes();
  const size_t bucket_count = GetBucketIndex(run.GetWorkload().phases.GetEnd()) + 1;
  std::vector<uint8_t> has_loss(bucket_count * slices.size());
  for (const LostPacket& packet : record.lost_packets) {
    const auto slice = run.GetRoutes().FindPrefix(record.flows[packet.flow].public_address);
    const size_t bucket = GetBucketIndex(packet.time);
    if (packet.was_live && slice && bucket < bucket_count)
      has_loss[bucket * slices.size() + slices.at(slice->base)] = 1;
  }
  run.GetParts().ReduceRows(has_loss, [](uint8_t& total, uint8_t value) { total |= value; });
  for (size_t bucket = 0; bucket < bucket_count; ++bucket) {
    const auto row = has_loss.begin() + bucket * slices.size();
    has_widespread_loss_.push_back(std::count(row, row + slices.size(), 1) >
                                   std::max(1.0, kMinWidespreadFraction * slices.size()));
  }
}

Cause LossCauses::FindCause(const FlowRecord& flow, Micros time) const {
  const bool has_session = time >= flow.admit;
  const Micros margin = kSampleInterval + run_.GetClockError();
  const Interval interval{time - run_.GetClockError(),
                          time + margin + (has_session ? 0s : kMaxCommitWait)};
  SliceList slices;
  if (!has_session) slices = run_.GetSlices().GetHomes(flow, {time, time + 1us});
  if (const auto prefix = run_.GetRoutes().FindPrefix(flow.public_address))
    slices.push_back(prefix->base);
  const auto create_cause = [&](std::string name, Ipv4Address slice) {
    return Cause{std::move(name), slice, run_.GetRoutes().GetOwner(slice, time), flow.tenant, time};
  };
  const Ipv4Address first_slice = slices.empty() ? Ipv4Address() : slices.front();
  if (HasFault(Role::kHost, flow.host, interval)) return create_cause("host_fault", first_slice);
  for (const Ipv4Address slice : slices) {
    std::string name = FindSliceCause(slice, interval, has_session);
    if (!name.empty()) return create_cause(std::move(name), slice);
  }
  const std::string name = FindFlowCause(flow, interval);
  if (!name.empty()) return create_cause(name, first_slice);
  const size_t bucket = std::min(GetBucketIndex(time), has_widespread_loss_.size() - 1);
  if (has_widespread_loss_[bucket]) return create_cause("widespread_loss", first_slice);
  const bool is_slow = slow_seconds_.contains({first_slice, time / 1s});
  return create_cause(is_slow ? "slow_path" : "unknown", first_slice);
}

std::string LossCauses::FindSliceCause(Ipv4Address slice, Interval interval,
                                       bool has_session) const {
  const std::vector<int> owners = run_.GetRoutes().GetOwners(slice, interval);
  std::vector<int> buddies;
  std::string_view protection;
  bool has_referrals = false;
  // Routers send a slice's packets to its buddy while they do not reach the owner.
  bool is_routed_to_owner = true;
  for (const int owner : owners) {
    const std::span<const SliceSample> states = run_.GetSlices().GetStates(slice, owner, interval);
    is_routed_to_owner &=
        !states.empty() && states.front().time <= interval.begin && states.front().IsOwned();
    for (const SliceSample& state : states) {
      if (state.buddy != kNoShard) buddies.push_back(state.buddy);
      has_referrals |= state.has_referrals;
      if (protection.empty() && !state.IsProtected()) protection = state.protection.Get();
    }
  }
  // A failed owner is also its successor's buddy, until it is replaced.
  const auto is_owner_fault = [&](const Fault& fault) {
    const int former_owner = run_.GetRoutes().GetOwner(slice, fault.interval.begin);
    return IsInEffect(run_, fault, interval) && fault.Names(Role::kShard, former_owner) &&
           (!is_routed_to_owner || std::ranges::count(buddies, former_owner) != 0);
  };
  const auto has_fault = [&](int shard) { return HasFault(Role::kShard, shard, interval); };
  const auto is_silent = [&](int shard) { return IsSilent(shard, interval); };
  if (std::ranges::any_of(owners, has_fault) ||
      std::ranges::any_of(run_.GetFaults(), is_owner_fault))
    return "owner_fault";
  if (std::ranges::any_of(buddies, has_fault)) return "buddy_fault";
  if (!protection.empty()) return "slice_" + std::string(protection);
  if (owners.size() > 1) return "route_change";
  if (!is_routed_to_owner) return "routed_to_buddy";
  if (is_silent(owners.front())) return "owner_silent";
  if (std::ranges::any_of(buddies, is_silent)) return "buddy_silent";
  if (has_session) return "";
  for (const ShardSample& sample : run_.GetSlices().GetShardSamples(owners.front(), interval)) {
    if (sample.time > interval.begin && !sample.main_refusal.Get().empty())
      return "refused_" + std::string(sample.main_refusal.Get());
  }
  return has_referrals ? "possible_referral" : "";
}

std::string LossCauses::FindFlowCause(const FlowRecord& flow, Interval interval) const {
  const auto is_on_any_path = [&](const Fault& fault) {
    return fault.affected_nodes.empty() && IsInEffect(run_, fault, interval);
  };
  if (std::ranges::any_of(run_.GetFaults(), is_on_any_path)) return "other_fault";
  return flow.has_late_timer ? "generator_late" : "";
}

bool LossCauses::HasFault(Role role, int index, Interval interval) const {
  return std::ranges::any_of(run_.GetFaults(), [&](const Fault& fault) {
    return IsInEffect(run_, fault, interval) && fault.Names(role, index);
  });
}

bool LossCauses::IsSilent(int shard, Interval interval) const {
  const std::span<const ShardSample> samples = run_.GetSlices().GetShardSamples(shard, interval);
  return std::ranges::adjacent_find(samples, [](const auto& earlier, const auto& later) {
           return later.time - earlier.time >= kMinSilence;
         }) != samples.end();
}

}  // namespace shardnat::load
