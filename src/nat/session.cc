#include "nat/session.h"

namespace shardnat::nat {

std::string_view GetStateName(const Session& session) {
  if (session.status == SessionStatus::kPending || session.status == SessionStatus::kRestoring)
    return "pending";
  if (session.status == SessionStatus::kDeleting) return "deleting";
  if (session.status == SessionStatus::kUnconfirmed) return "unconfirmed";
  if (session.has_ended) return "ended";
  if (session.protocol != packet::Protocol::kTcp) return "active";
  if (IsClosed(session.flow_state)) return "closed";
  if ((session.flow_state & kAnswered) == 0) return "opening";
  return (session.flow_state & (kOutboundFinished | kInboundFinished)) == 0 ? "established"
                                                                            : "half_closed";
}

}  // namespace shardnat::nat
