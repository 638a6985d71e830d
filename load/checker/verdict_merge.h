#pragma once

#include "load/checker/verdict.h"
#include "load/record/part_group.h"

namespace shardnat::load {

// Turns each part's verdict on its own flows into the verdict on the whole run.
void MergeVerdicts(PartGroup& parts, Verdict& verdict);

}  // namespace shardnat::load
