#pragma once

#include <fmt/core.h>

#include <string_view>

#include "replication/environment.h"

namespace shardnat::replication {

// Increments `counter`, and reports an event of the same name about the slice of `record`.
inline void ReportEvent(Context& context, Counter counter, Event::Severity severity,
                        const store::SliceRecord& record, std::string_view detail) {
  context.counters.Add(counter);
  context.events.ReportEvent(
      {severity, std::string(GetName(counter)),
       fmt::format("slice {} epoch {}: {}", ToString(record.prefix), record.epoch, detail)});
}

}  // namespace shardnat::replication
