#pragma once

#include "absl/functional/function_ref.h"
#include "nat/id_set.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Sessions for which an owner has to send a packet, at an even rate. A queue that has all of the
// table's sessions takes 20 s.
class PacedQueue {
 public:
  // `store` must outlive the queue.
  explicit PacedQueue(const SessionStore& store) : store_(store) {}

  void InsertSession(const Session& session) { ids_.InsertId(store_.GetId(session)); }
  void EraseSession(SessionId id) { ids_.EraseId(id); }
  // Removes a few sessions and passes the live ones to `visit`. Returns the time of the next call.
  Time TakeSessions(Time now, absl::FunctionRef<void(Session&)> visit);

 private:
  const SessionStore& store_;
  IdSet ids_;
  Time next_step_time_;
};

}  // namespace shardnat::nat
