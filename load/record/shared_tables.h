#pragma once

#include "load/record/part_group.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// Gives `record` the events, routes, samples, counters and problems of all parts. The tables of
// flows and packets, which grow with the load, stay with the part that recorded them.
void ShareTables(PartGroup& parts, RunRecord& record);

}  // namespace shardnat::load
