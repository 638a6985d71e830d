#include "nat/session_store.h"

#include <bit>
#include <utility>

namespace shardnat::nat {
namespace {

constexpr size_t kChainsPerSession = 4;

}  // namespace

SessionStore::SessionStore(const PortSpace& ports, Random& random)
    : ports_(ports),
      hasher_(random),
      sessions_(arena_.AllocateArray<Session>(ports.GetPortCount() + 1)),
      ids_by_port_(arena_.AllocateRandomAccessArray<SessionId>(ports.GetPortCount())),
      chain_heads_(arena_.AllocateArray<SessionId>(kChainsPerSession * ports.GetPortCount() + 1)),
      links_(arena_.AllocateArray<ChainLink>(ports.GetPortCount() + 1)) {}

void SessionStore::ReserveFlowIndex(uint32_t session_count) {
  for (SessionId id = 1; id < id_limit_; ++id) GetChainHead(links_[id].hash_low_bits) = 0;
  chain_count_ =
      std::max(chain_count_, kChainsPerSession * std::min(session_count, ports_.GetPortCount()));
  chain_mask_ = std::bit_ceil(chain_count_) - 1;
  arena_.SchedulePopulation(std::as_writable_bytes(chain_heads_.first(chain_count_)));
  for (SessionId id = 1; id < id_limit_; ++id) {
    if (GetSession(id) != nullptr) LinkSession(id);
  }
}

Session& SessionStore::InsertSession(const Session& session) {
  SHARDNAT_CHECK(session_count_ < ports_.GetPortCount());
  if (first_free_id_ == 0) {
    while (chain_count_ <= kChainsPerSession * id_limit_) SplitChain();
  }
  const SessionId id = first_free_id_ == 0
                           ? id_limit_++
                           : std::exchange(first_free_id_, links_[first_free_id_].next_id);
  const SessionId previous_id =
      std::exchange(ids_by_port_[ports_.ToIndex(session.GetPublicEndpoint())], id);
  SHARDNAT_CHECK(previous_id == 0);
  ++session_count_;
  links_[id].hash_low_bits = HashFlow(session.GetFlow());
  LinkSession(id);
  udp_address_index_.InsertSession(session);
  return sessions_[id] = session;
}

void SessionStore::LinkSession(SessionId id) {
  links_[id].next_id = std::exchange(GetChainHead(links_[id].hash_low_bits), id);
}

void SessionStore::SplitChain() {
  SessionId id = std::exchange(chain_heads_[chain_count_ - std::bit_floor(chain_count_)], 0);
  chain_mask_ = std::bit_ceil(++chain_count_) - 1;
  while (id != 0) LinkSession(std::exchange(id, links_[id].next_id));
}

void SessionStore::EraseSession(Session& session) {
  const SessionId id = GetId(session);
  SessionId* link = &GetChainHead(links_[id].hash_low_bits);
  while (*link != id) {
    SHARDNAT_CHECK(*link != 0);
    link = &links_[*link].next_id;
  }
  *link = links_[id].next_id;
  ids_by_port_[ports_.ToIndex(session.GetPublicEndpoint())] = 0;
  udp_address_index_.EraseSession(session);
  session.status = SessionStatus::kFree;
  links_[id].next_id = std::exchange(first_free_id_, id);
  --session_count_;
}

}  // namespace shardnat::nat
