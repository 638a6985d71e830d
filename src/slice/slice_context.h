#pragma once

#include "base/counters.h"
#include "nat/translator.h"
#include "packet/reassembler.h"
#include "placement/placement_map.h"
#include "slice/refusal_statistics.h"
#include "slice/settings.h"
#include "slice/slice_output.h"

namespace shardnat::slice {

// What the parts of one slice share. It is local to the process and outlives every ownership.
struct SliceContext {
  void CountRefusal(const packet::FlowKey& flow, Refusal reason) {
    refusals.RecordRefusal(flow, reason);
    output.ReportRefusal(flow);
  }

  const SliceId id;
  const Ipv4Prefix prefix;
  Settings settings;
  const Duration lease;
  SliceOutput& output;
  nat::Translator translator;
  // Separate, so that fragments from the internet cannot displace those of VMs.
  packet::Reassembler outbound_reassembler;
  packet::Reassembler inbound_reassembler;

  placement::MapPointer map;           // Null until the first map arrives.
  nat::IdleTimeouts longest_timeouts;  // Over all tenants. Current only while the slice is owned.
  Duration lost_timeout{};             // See store::GetLostTimeout().

  RefusalStatistics refusals;
  Counters<Drop> drops;
  Counters<Activity> activity;
};

}  // namespace shardnat::slice
