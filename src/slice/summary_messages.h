#pragma once

// A summary lists the hashes of the flows that a previous holder has in the buckets of one home,
// under one map version. The home pulls it page by page.

#include <cstdint>

#include "base/ids.h"
#include "base/mix_bits.h"
#include "packet/flow_key.h"

namespace shardnat::slice {

using FlowHash = uint32_t;
// Identifies one summary among those of a holder's slice. 0 means none.
using SummaryId = uint64_t;

// The same on every shard. A collision only sends a packet to a holder that lacks its flow.
inline FlowHash ComputeFlowHash(const packet::FlowKey& flow) {
  const uint64_t addresses = uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value;
  const uint64_t tenant_and_ports =
      uint64_t{ToNumber(flow.tenant)} << 32 | uint64_t{flow.inside.port} << 16 | flow.remote.port;
  return MixBits(MixBits(addresses) ^ tenant_and_ports) >> 32;
}

// Home to holder. A holder whose summary has another id answers with the first page.
struct SummaryRequest {
  SummaryId id = 0;
  uint32_t offset = 0;  // In hashes.
  MapVersion min_version = 0;
};

// Holder to home, followed by hashes.
struct SummaryPageHeader {
  SummaryId id = 0;
  uint32_t offset = 0;
  MapVersion version = 0;
  uint64_t total_count = 0;
};

}  // namespace shardnat::slice
