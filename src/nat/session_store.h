#pragma once

#include <cstdint>
#include <vector>

#include "nat/session_pool.h"
#include "nat/udp_address_index.h"

namespace shardnat::nat {

// The sessions of one table, by id, flow and public endpoint. It never moves a session, and holds
// only the pages of its pool that have one.
//
// A lookup reads a bucket and then the entry. To overlap the cache misses of a batch, call
// PrefetchFlow() for all packets, then PrefetchFlowSession(), and then FindByFlow().
class SessionStore {
 public:
  // `pool` must outlive the store.
  explicit SessionStore(SessionPool& pool) : pool_(pool), table_id_(pool.TakeTableId()) {}
  ~SessionStore();
  SessionStore(const SessionStore&) = delete;
  SessionStore& operator=(const SessionStore&) = delete;

  TableId table_id() const { return table_id_; }
  SessionPool& pool() const { return pool_; }
  const TableStorage& storage() const { return storage_; }
  uint32_t HashFlow(const packet::FlowKey& flow) const {
    return pool_.GetFlowKey(table_id_, flow).GetHash();
  }

  // These return the session in any status, or null.
  Session* FindByFlow(const packet::FlowKey& flow) const {
    return pool_.FindEntry(pool_.GetFlowKey(table_id_, flow), [&](const Session& session) {
      return session.table == table_id_ && session.GetFlow() == flow;
    });
  }
  // It needs no bucket if the session has `likely_id`, which may be any number.
  Session* FindByFlow(const packet::FlowKey& flow, SessionId likely_id) const {
    Session* session = GetSession(likely_id);
    return session != nullptr && session->GetFlow() == flow ? session : FindByFlow(flow);
  }
  Session* FindByPublicEndpoint(Endpoint endpoint) const {
    return pool_.FindEntry(pool_.GetEndpointKey(table_id_, endpoint), [&](const Session& session) {
      return session.table == table_id_ && session.GetPublicEndpoint() == endpoint;
    });
  }
  // For an inbound, unfragmented `packet`.
  Session* FindByReply(const packet::PacketView& packet) const {
    Session* session = FindByPublicEndpoint(packet.flow_destination);
    return session != nullptr && IsDestination(*session, packet) ? session : nullptr;
  }

  UdpAddressIndex& udp_address_index() { return udp_address_index_; }

  // Sessions in any status.
  uint32_t GetSessionCount() const { return session_count_; }
  uint32_t CountSessions(VmId vm) const;
  bool IsOnlySessionOfVm(const Session& session) const { return GetVmCount(session.vm_index) == 1; }
  std::vector<VmId> ListVms() const;  // Those that have a session, in any order.
  // Every session's id is below this limit, which never decreases.
  SessionId GetIdLimit() const { return id_limit_; }
  // Returns null if `id` is not in use.
  Session* GetSession(SessionId id) const {
    if (id >= id_limit_) return nullptr;
    const Page& page = pages_[id / kSessionsPerPage];
    return (page.used_mask & GetMask(id)) != 0 ? &page.entries[id % kSessionsPerPage] : nullptr;
  }
  // `session` must be an element of this store, not a copy.
  SessionId GetId(const Session& session) const { return pool_.GetId(session); }

  // These load a bucket, for a lookup, an insertion or a removal.
  void PrefetchFlow(const packet::FlowKey& flow) const {
    pool_.PrefetchBucket(pool_.GetFlowKey(table_id_, flow));
  }
  void PrefetchEndpoint(Endpoint public_endpoint) const {
    pool_.PrefetchBucket(pool_.GetEndpointKey(table_id_, public_endpoint));
  }
  // These load the count of a VM's sessions. The first is subject to PrefetchElement()'s rule.
  void PrefetchVm(VmId vm) const {
    if (const std::optional<uint32_t> index = pool_.vms().FindIndex(vm)) PrefetchVmCount(*index);
  }
  void PrefetchVmCount(uint32_t vm_index) const {
    const uint32_t offset = vm_index - pool_.vms().first_index();
    if (offset < vm_counts_.size()) PrefetchRange(&vm_counts_[offset], 1);
  }
  // These load an entry. `id` need not be in use.
  void PrefetchFlowSession(const packet::FlowKey& flow) const;
  void PrefetchSession(SessionId id) const;

  // Returns an id that is not in use. Ids are taken in a cycle that is little longer than the
  // number of sessions, so the pages of a table that has shrunk become empty.
  SessionId ChooseId();
  // No session may have `id`, which is below kSessionIdLimit, or the flow or the public endpoint of
  // `session`. Returns null if the pool has no room.
  Session* InsertSession(SessionId id, Session session);
  void EraseSession(Session& session);

  // Charges the pool for at least `session_count` sessions, those of an arriving snapshot.
  void ReserveCapacity(uint32_t session_count);
  int64_t GetSnapshotRoom() const { return pool_.GetSnapshotRoom(); }
  // Ends the charge for a table that will get no further session.
  void ReleaseCapacity();
  // Erases a bounded number of sessions, and returns true if none remains.
  bool EraseSomeSessions();

 private:
  struct Page {
    Session* entries = nullptr;  // Null if and only if `used_mask` is 0.
    uint64_t used_mask = 0;
  };

  static constexpr uint64_t GetMask(SessionId id) { return uint64_t{1} << id % kSessionsPerPage; }
  uint32_t GetVmCount(uint32_t vm_index) const {
    const uint32_t offset = vm_index - pool_.vms().first_index();
    return offset < vm_counts_.size() ? vm_counts_[offset] : 0;
  }
  // Counts a session of `vm`, and returns the VM's index, or nullopt if there is no room.
  std::optional<uint32_t> AddVmSession(VmId vm);
  void RemoveVmSession(uint32_t vm_index);
  bool TryFillEntry(Page& page, SessionId id, const Session& session);
  void FreePageIfEmpty(Page& page);
  int64_t UpdateCharge();  // Returns the change.

  SessionPool& pool_;
  const TableId table_id_;
  const TableStorage storage_{pool_.blocks(), table_id_};
  std::vector<Page> pages_{1};  // They cover `id_limit_`.
  // From VmRegistry::first_index(). Each count other than 0 holds a reference.
  std::vector<uint32_t> vm_counts_;
  UdpAddressIndex udp_address_index_;
  SessionId id_limit_ = 1;
  SessionId next_id_ = 1;  // Where ChooseId() continues.
  uint32_t session_count_ = 0;
  uint32_t reserved_count_ = 0;
  uint32_t charge_ = 0;
  bool is_charged_ = true;
};

}  // namespace shardnat::nat
