#include "fastpath/counter.h"

#include <array>

#include "base/id_types.h"

namespace shardnat::fastpath {

std::string_view GetName(Counter counter) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"fast_outbound_translated", "fast_inbound_translated", "outbound_sent_by_worker",
       "inbound_sent_by_worker", "fast_deliveries_relayed", "passed_to_worker",
       "refused_without_credit", "passed_to_kernel", "probe_answered", "malformed_datagram",
       "unauthentic_datagram", "stale_datagram", "datagram_from_uplink", "unsupported_packet",
       "inbound_without_session", "unusable_copy", "worker_rate_limit", "worker_queue_full",
       "probe_ignored"});
  static_assert(kNames.size() == ToNumber(Counter::kCount));
  return kNames[ToNumber(counter)];
}

}  // namespace shardnat::fastpath
