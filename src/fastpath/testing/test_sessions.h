#pragma once

#include <optional>

#include "fastpath/table_set.h"
#include "nat/session_publisher.h"

namespace shardnat::fastpath {

// A table whose entries a test sets directly.
class TestSessions {
 public:
  explicit TestSessions(nat::SessionPool& pool) : store_(pool) {}

  TableId table_id() const { return store_.table_id(); }

  // Takes the lowest free id. Returns nullopt if the pool has no room.
  std::optional<nat::SessionId> AddSession(const nat::SessionHeader& binding, VmId vm,
                                           SessionMode mode) {
    nat::SessionId id = lowest_free_id_;
    while (store_.GetSession(id) != nullptr) ++id;
    lowest_free_id_ = id;
    Session session{binding};
    session.vm = vm;
    session.requested_mode = mode;
    return store_.InsertSession(id, session) != nullptr ? std::optional(id) : std::nullopt;
  }
  void RemoveSession(nat::SessionId id) {
    store_.EraseSession(*store_.GetSession(id));
    lowest_free_id_ = std::min(lowest_free_id_, id);
  }
  void SetMode(nat::SessionId id, SessionMode mode) {
    nat::SessionPool::SetMode(*store_.GetSession(id), mode);
  }
  void SetCommitTime(nat::SessionId id, uint64_t time_ns) {
    store_.GetSession(id)->commit_time_ns = time_ns;
  }
  void SetConnectionNumber(nat::SessionId id, tunnel::ConnectionNumber number) {
    store_.GetSession(id)->connection_number = number;
  }
  std::optional<Time> GetLastPacketTime(nat::SessionId id, Time now) const {
    return nat::ReadLastPacketTime(now, *store_.GetSession(id));
  }

 private:
  nat::SessionStore store_;
  nat::SessionId lowest_free_id_ = 1;  // A lower bound.
};

}  // namespace shardnat::fastpath
