#pragma once

#include <algorithm>

#include "base/counters.h"
#include "nat/translator.h"
#include "packet/reassembler.h"
#include "placement/placement_map.h"
#include "slice/refusal_statistics.h"
#include "slice/settings.h"
#include "slice/slice_output.h"
#include "store/cluster_state.h"

namespace shardnat::slice {

// The tables of a store::ClusterState that an AddressPolicy and a HomeGroup read.
struct AddressRecords {
  store::RecordTable<store::AddressPool> pools;
  store::RecordTable<store::AddressRecord> addresses;
  store::RecordTable<store::TenantRecord> tenants;
  store::RecordTable<store::SliceRecord> slices;
  store::Revision revision = 0;
};

// What the parts of one slice share. It is local to the process and outlives every ownership.
struct SliceContext {
  bool IsDedicated() const { return kind == store::SliceKind::kDedicatedGroup; }
  // An older first packet would be dropped on its way out, or its sender is about to repeat it.
  Duration GetMaxFirstPacketAge() const {
    return std::min(settings.first_packet_timeout, output.GetMaxPacketAge());
  }
  void CountRefusal(const packet::FlowKey& flow, Refusal reason) {
    refusals.RecordRefusal(flow, reason);
    output.ReportRefusal(flow);
  }

  const SliceId id;
  const Ipv4Prefix prefix;
  const store::SliceKind kind;
  Settings settings;
  const Duration confirmation_timeout;  // See replication::Settings.
  SliceOutput& output;
  nat::Translator translator;
  // Separate, so that fragments from the internet cannot displace those of VMs.
  packet::Reassembler outbound_reassembler;
  packet::Reassembler inbound_reassembler;

  placement::MapPointer map;           // Null until the first map arrives.
  nat::IdleTimeouts longest_timeouts;  // Over all tenants. Current only while the slice is owned.
  Duration lost_timeout{};             // See store::GetLostTimeout().
  AddressRecords address_records;

  RefusalStatistics refusals;
  Counters<Drop> drops;
  Counters<Activity> activity;
};

}  // namespace shardnat::slice
