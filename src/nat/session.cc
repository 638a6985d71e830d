#include "nat/session.h"

#include "base/mix_bits.h"

namespace shardnat::nat {

uint32_t ComputeChecksum(const Session& session) {
  uint64_t sum = MixBits(ToNumber(session.vm));
  for (const uint64_t word :
       {uint64_t{ToNumber(session.tenant)} << 32 | session.inside_address.value,
        uint64_t{session.remote_address.value} << 32 | session.public_address.value,
        uint64_t{session.inside_port} << 48 | uint64_t{session.remote_port} << 32 |
            uint64_t{session.public_port} << 16 | ToNumber(session.referrer),
        uint64_t{session.connection_number.move_counter} << 32 | uint64_t{session.table} << 16 |
            uint64_t{session.has_ended} << 8 | ToNumber(session.protocol),
        session.connection_number.GetCounter()}) {
    sum = MixBits(sum ^ word);
  }
  return sum >> 32;
}

std::string_view GetStateName(const Session& session) {
  if (session.status == SessionStatus::kPending || session.status == SessionStatus::kRestoring)
    return "pending";
  if (session.status == SessionStatus::kDeleting) return "deleting";
  if (session.status == SessionStatus::kUnconfirmed) return "unconfirmed";
  if (session.has_ended) return "ended";
  return session.IsCounted() ? "active" : "dormant";
}

}  // namespace shardnat::nat
