#include "slice/counter_names.h"

#include <array>

#include "base/ids.h"

namespace shardnat::slice {

std::string_view GetName(Refusal refusal) {
  static constexpr std::array kNames = {"buddy_unreachable", "session_cap",
                                        "ports_exhausted",   "rate_limit",
                                        "quota_unavailable", "map_unavailable",
                                        "overload",          "table_full",
                                        "policy_denied",     "dedicated_ports_exhausted"};
  static_assert(kNames.size() == ToNumber(Refusal::kCount));
  return kNames[ToNumber(refusal)];
}

std::string_view GetName(Drop drop) {
  static constexpr std::array kNames = {
      "malformed_packet",
      "unsupported_packet",
      "forbidden_destination",
      "ttl_expired",
      "outbound_without_session",
      "inbound_without_session",
      "lookup_hop_limit",
      "wait_timeout",
      "wait_queue_full",
      "malformed_slice_message",
      "unusable_copy",
      "vm_flow_limit",
  };
  static_assert(kNames.size() == ToNumber(Drop::kCount));
  return kNames[ToNumber(drop)];
}

std::string_view GetName(Activity activity) {
  static constexpr std::array kNames = {"outbound_translated",
                                        "inbound_translated",
                                        "session_created",
                                        "session_ended_by_host",
                                        "lookup_relayed",
                                        "lookup_restarted",
                                        "lookup_repeated",
                                        "redirect_sent",
                                        "reset_sent",
                                        "icmp_error_sent",
                                        "response_suppressed",
                                        "reachability_query_sent",
                                        "reachability_query_answered",
                                        "flow_referred",
                                        "dedicated_flow_referred",
                                        "tenant_homed",
                                        "referral_returned",
                                        "referral_recovered"};
  static_assert(kNames.size() == ToNumber(Activity::kCount));
  return kNames[ToNumber(activity)];
}

}  // namespace shardnat::slice
