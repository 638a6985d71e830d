#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "fabric/table_set.h"

namespace shardnat::fabric {

struct Copy {
  CopyHeader header;
  std::vector<uint8_t> body;
};

struct CopySelection {
  std::vector<Copy> copies;    // In the order of their send times.
  bool is_incomplete = false;  // The ring may have overwritten some.
};

// Reads the chunks while they are written, and returns the copies that satisfy
// `is_selected`, none of which was sent before `start_time`. The predicate may get a torn header.
CopySelection SelectCopies(const TableSet& tables, Time start_time,
                           absl::FunctionRef<bool(const CopyHeader&)> is_selected);

}  // namespace shardnat::fabric
