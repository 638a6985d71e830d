#pragma once

#include <utility>

#include "usage/counts.h"
#include "usage/usage.pb.h"

namespace shardnat::usage {

inline void AppendRow(VmKey key, const Counts& counts, proto::Rows& rows) {
  rows.add_tenants(ToNumber(key.tenant));
  rows.add_vms(ToNumber(key.vm));
  rows.add_outbound_bytes(counts.outbound_bytes);
  rows.add_inbound_bytes(counts.inbound_bytes);
  rows.add_outbound_packets(counts.outbound_packets);
  rows.add_inbound_packets(counts.inbound_packets);
}

inline bool HasEqualColumnSizes(const proto::Rows& rows) {
  const int size = rows.tenants_size();
  return rows.vms_size() == size && rows.outbound_bytes_size() == size &&
         rows.inbound_bytes_size() == size && rows.outbound_packets_size() == size &&
         rows.inbound_packets_size() == size;
}

inline std::pair<VmKey, Counts> GetRow(const proto::Rows& rows, int index) {
  return {{TenantId{rows.tenants(index)}, VmId{rows.vms(index)}},
          {rows.outbound_bytes(index), rows.inbound_bytes(index), rows.outbound_packets(index),
           rows.inbound_packets(index)}};
}

}  // namespace shardnat::usage
