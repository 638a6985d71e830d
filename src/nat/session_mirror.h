#pragma once

#include <optional>

#include "base/time.h"
#include "nat/session.h"

namespace shardnat::nat {

// A table's sessions in the fast path, which translates packets without showing them to the table.
class SessionMirror {
 public:
  virtual ~SessionMirror() = default;

  // Called when `session` is new, and after each change of it other than its last packet. If
  // `is_vm_silent`, the table must see every packet, because any one from the VM is a contact.
  virtual void UpdateSession(SessionId id, const Session& session, bool is_vm_silent) = 0;
  virtual void RemoveSession(SessionId id) = 0;
  // Never earlier than the true time. Returns nullopt if the fast path has translated no packet of
  // the session.
  virtual std::optional<Time> ReadLastPacketTime(Time now, SessionId id) const = 0;

  // Start to load the memory that the calls above need, for an existing and for a new session.
  virtual void PrefetchSession(SessionId /*id*/) const {}
  virtual void PrefetchBinding(const packet::FlowKey& /*flow*/,
                               Endpoint /*public_endpoint*/) const {}
};

}  // namespace shardnat::nat
