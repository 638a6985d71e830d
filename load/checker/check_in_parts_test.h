#pragma once

#include <gtest/gtest.h>

#include "load/checker/checker.h"
#include "load/record/shared_tables.h"
#include "load/testing/divided_run.h"

namespace shardnat::load {

// Like CheckRun(), and expects the same metrics from three parts that each hold some of the flows.
inline Verdict CheckWholeAndInParts(const Workload& workload, const RunRecord& record, Tier tier,
                                    Micros clock_error = 0s) {
  constexpr size_t kPartCount = 3;
  Verdict whole = CheckRun(workload, record, tier, clock_error);
  // A failed connect is judged by the other flows of its VM, which a real part has too.
  const bool divides_by_vm = std::ranges::any_of(
      record.flows, [](const FlowRecord& flow) { return flow.has_connect_failed; });
  RunPartsInThreads(kPartCount, [&](PartGroup& parts) {
    RunRecord part = SelectPartRecord(record, parts.GetIndex(), kPartCount, [&](FlowIndex index) {
      return 1 + (divides_by_vm ? record.flows[index].vm : index);
    });
    ShareTables(parts, part);
    Trace trace;
    const Verdict verdict = CheckRun(workload, part, tier, clock_error, parts, trace);
    EXPECT_EQ(verdict.invalid_reasons, whole.invalid_reasons);
    ASSERT_EQ(verdict.metrics.size(), whole.metrics.size());
    for (const auto& [metric, value] : whole.metrics)
      EXPECT_FLOAT_EQ(verdict.metrics.at(metric), value) << GetName(metric);
    for (size_t second = 0; second < whole.timeline.size(); ++second)
      EXPECT_EQ(verdict.timeline[second], whole.timeline[second]) << second;
    for (size_t index = 0; index < whole.events.size(); ++index)
      EXPECT_EQ(verdict.events[index].slices, whole.events[index].slices) << index;
    EXPECT_EQ(verdict.causes.size(), whole.causes.size());
    for (const auto& [failure, causes] : whole.causes) {
      for (const auto& [name, expected] : causes) {
        const CauseCounts& counts = verdict.causes.at(failure).at(name);
        EXPECT_EQ(counts.by_slice, expected.by_slice) << failure << " " << name;
        EXPECT_EQ(counts.by_second, expected.by_second) << failure << " " << name;
      }
    }
  });
  return whole;
}

}  // namespace shardnat::load
