#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "load/checker/cap_history.h"
#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// The brief tier forbids an admission only after the tenant has been at its cap for this long.
constexpr Micros kOverCapGrace = 1s;

struct Step {
  // In the order in which steps of the same time apply.
  enum class Kind : uint8_t { kCapChange, kEnd, kAboutToEnd, kAdmit };

  Micros time{};
  Kind kind = Kind::kAdmit;
  const FlowRecord* flow = nullptr;
};

bool OutlivesMargin(const FlowRecord& flow, Micros margin) {
  return flow.end - margin > flow.admit;
}

std::vector<Step> CollectSteps(const CappedTenant& tenant, Micros margin) {
  std::vector<Step> steps;
  for (const Micros time : tenant.caps.GetChangeTimes())
    steps.push_back({time, Step::Kind::kCapChange});
  for (const TenantFlow& entry : tenant.flows) {
    const FlowRecord& flow = entry.record;
    if (!flow.IsAdmitted()) continue;
    steps.push_back({flow.admit, Step::Kind::kAdmit, &flow});
    steps.push_back({flow.end, Step::Kind::kEnd});
    if (OutlivesMargin(flow, margin)) steps.push_back({flow.end - margin, Step::Kind::kAboutToEnd});
  }
  std::sort(steps.begin(), steps.end(), [](const Step& left, const Step& right) {
    return std::tie(left.time, left.kind) < std::tie(right.time, right.kind);
  });
  return steps;
}

void CheckTenant(const ObservedRun& run, const CappedTenant& tenant, Verdict& verdict) {
  const Micros margin = kTransitMargin + run.GetClockError();
  int64_t live_count = 0;
  int64_t lasting_count = 0;  // Live flows that do not end within `margin`.
  Micros at_cap_since = tenant.caps.GetCap(0s).maximum == 0 ? -kNoTime : kNoTime;
  for (const Step& step : CollectSteps(tenant, margin)) {
    const int64_t cap = tenant.caps.GetCap(step.time).maximum;
    if (step.kind == Step::Kind::kEnd) --live_count;
    if (step.kind == Step::Kind::kAboutToEnd) --lasting_count;
    if (step.kind == Step::Kind::kAdmit) {
      const FlowRecord& flow = *step.flow;
      const auto describe = [&] {
        return fmt::format("admitted beside {} live flows under a cap of {}: {}", live_count, cap,
                           run.DescribeFlow(flow));
      };
      if (at_cap_since <= flow.start - kOverCapGrace) {
        verdict.CountViolation(Metric::kOverCapAdmissionCount, describe);
      }
      if (lasting_count >= cap) verdict.CountViolation(Metric::kCapOvershootCount, describe);
      ++live_count;
      if (OutlivesMargin(flow, margin)) ++lasting_count;
    }
    at_cap_since = live_count >= cap ? std::min(at_cap_since, step.time) : kNoTime;
  }
}

}  // namespace

void CheckSessionCaps(const ObservedRun& run, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kOverCapAdmissionCount, Metric::kCapOvershootCount});
  for (const CappedTenant& tenant : FindCappedTenants(run)) CheckTenant(run, tenant, verdict);
}

}  // namespace shardnat::load
