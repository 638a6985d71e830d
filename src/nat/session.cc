#include "nat/session.h"

namespace shardnat::nat {

std::string_view GetStateName(const Session& session) {
  if (session.status == SessionStatus::kPending || session.status == SessionStatus::kRestoring)
    return "pending";
  if (session.status == SessionStatus::kDeleting) return "deleting";
  if (session.status == SessionStatus::kUnconfirmed) return "unconfirmed";
  return session.has_ended ? "ended" : "active";
}

}  // namespace shardnat::nat
