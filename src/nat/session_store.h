#pragma once

#include <cstdint>

#include "base/prefetch.h"
#include "base/random.h"
#include "nat/arena.h"
#include "nat/flow_hasher.h"
#include "nat/port_space.h"
#include "nat/session.h"
#include "nat/udp_address_index.h"

namespace shardnat::nat {

// A dense array of sessions with two indexes, by public endpoint and by flow. It has room for a
// session on every port, never moves a session, and touches memory only as it fills. The flow index
// grows with the array, by linear hashing, so it stays compact and is never rehashed at once.
//
// A lookup reads an index entry and then the session. To overlap the cache misses of a batch, run
// each Prefetch...Index for all packets, then each Prefetch...Session, and then each Find.
class SessionStore {
 public:
  SessionStore(const PortSpace& ports, Random& random);

  uint64_t HashFlow(const packet::FlowKey& flow) const { return hasher_.HashFlow(flow); }
  // Returns the session in any status, or null.
  Session* FindByFlow(const packet::FlowKey& flow) const {
    const uint64_t hash = HashFlow(flow);
    for (SessionId id = GetChainHead(hash); id != 0; id = links_[id].next_id) {
      if (links_[id].hash_low_bits == static_cast<uint32_t>(hash) &&
          sessions_[id].GetFlow() == flow)
        return &sessions_[id];
    }
    return nullptr;
  }

  // Returns the session in any status, or null. `endpoint` may be outside the slice.
  Session* FindByPublicEndpoint(Endpoint endpoint) const {
    const SessionId id = ports_.Contains(endpoint) ? ids_by_port_[ports_.ToIndex(endpoint)] : 0;
    return id == 0 ? nullptr : &sessions_[id];
  }
  // Returns the session of the inbound, unfragmented `packet` in any status, or null.
  Session* FindByReply(const packet::PacketView& packet) const {
    Session* session = FindByPublicEndpoint(packet.flow_destination);
    return session != nullptr && session->IsDestinationOf(packet) ? session : nullptr;
  }

  UdpAddressIndex& udp_address_index() { return udp_address_index_; }

  // Sessions in any status.
  uint32_t GetSessionCount() const { return session_count_; }
  // Every session's id is below this limit, which never decreases.
  SessionId GetIdLimit() const { return id_limit_; }
  void PrefetchSession(SessionId id) const { PrefetchRange(&sessions_[id], 1); }
  // Returns null if `id` is not in use.
  Session* GetSession(SessionId id) const {
    return id < id_limit_ && sessions_[id].status != SessionStatus::kFree ? &sessions_[id]
                                                                          : nullptr;
  }
  // `session` must be an element of this store, not a copy.
  SessionId GetId(const Session& session) const { return &session - &sessions_[0]; }
  const PortSpace& GetPortSpace() const { return ports_; }

  Arena& GetArena() { return arena_; }
  const Arena& GetArena() const { return arena_; }
  SessionId GetIdByPort(PortIndex port) const { return ids_by_port_[port]; }
  void PrefetchIdByPort(PortIndex port) const { PrefetchRange(&ids_by_port_[port], 1); }
  void PrefetchChainOf(SessionId id) const { PrefetchChain(links_[id].hash_low_bits); }
  void PrefetchChain(uint64_t hash) const { PrefetchRange(&links_[GetChainHead(hash)], 1); }
  // Grows the flow index in one step. It rehashes every session, so the store must be nearly empty.
  void ReserveFlowIndex(uint32_t session_count);
  // No session may have the flow or the public endpoint of `session`.
  Session& InsertSession(const Session& session);
  void EraseSession(Session& session);

 private:
  struct ChainLink {
    SessionId next_id;       // In the hash chain, or in the list of free ids.
    uint32_t hash_low_bits;  // Saves reading the sessions of other flows.
  };

  SessionId& GetChainHead(uint64_t hash) const {
    const uint64_t index = hash & chain_mask_;
    // Branch-free, because the outcome is unpredictable.
    return chain_heads_[index & chain_mask_ >> static_cast<int>(index >= chain_count_)];
  }
  void LinkSession(SessionId id);
  // Adds one hash chain, which takes about half of the sessions of an existing one.
  void SplitChain();

  Arena arena_;
  PortSpace ports_;
  FlowHasher hasher_;
  uint64_t chain_count_ = 1;
  uint64_t chain_mask_ = 0;  // std::bit_ceil(chain_count_) - 1.
  std::span<Session> sessions_;
  std::span<SessionId> ids_by_port_;
  std::span<SessionId> chain_heads_;
  std::span<ChainLink> links_;  // By session.
  UdpAddressIndex udp_address_index_;
  SessionId first_free_id_ = 0;
  SessionId id_limit_ = 1;
  uint32_t session_count_ = 0;
};

}  // namespace shardnat::nat
