#include "nat/session_store.h"

#include <bit>
#include <utility>

namespace shardnat::nat {

SessionStore::SessionStore(const PortSpace& ports, Random& random)
    : ports_(ports),
      hasher_(random),
      chain_mask_(std::bit_ceil(ports.GetPortCount()) - 1),
      sessions_(arena_.AllocateArray<Session>(ports.GetPortCount() + 1)),
      ids_by_port_(arena_.AllocateArray<SessionId>(ports.GetPortCount())),
      chain_heads_(arena_.AllocateArray<SessionId>(chain_mask_ + 1)),
      next_ids_(arena_.AllocateArray<SessionId>(ports.GetPortCount() + 1)) {}

Session& SessionStore::InsertSession(const Session& session) {
  SHARDNAT_CHECK(session_count_ < ports_.GetPortCount());
  const SessionId id =
      first_free_id_ == 0 ? id_limit_++ : std::exchange(first_free_id_, next_ids_[first_free_id_]);
  const SessionId previous_id =
      std::exchange(ids_by_port_[ports_.ToIndex(session.GetPublicEndpoint())], id);
  SHARDNAT_CHECK(previous_id == 0);
  next_ids_[id] = std::exchange(GetChainHead(HashFlow(session.GetFlow())), id);
  ++session_count_;
  return sessions_[id] = session;
}

void SessionStore::EraseSession(Session& session) {
  const SessionId id = GetId(session);
  SessionId* link = &GetChainHead(HashFlow(session.GetFlow()));
  while (*link != id) {
    SHARDNAT_CHECK(*link != 0);
    link = &next_ids_[*link];
  }
  *link = next_ids_[id];
  ids_by_port_[ports_.ToIndex(session.GetPublicEndpoint())] = 0;
  session.status = SessionStatus::kFree;
  next_ids_[id] = std::exchange(first_free_id_, id);
  --session_count_;
}

}  // namespace shardnat::nat
