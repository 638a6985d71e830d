#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "host/connection.h"
#include "wire/attachment.h"

namespace shardnat::host {

// The most recently active TCP connections of the host's VMs, open or closed, in a set-associative
// cache. Its memory may outlive the process, even if that is killed in the middle of an update.
class ConnectionTable {
 public:
  struct Key {
    // A VM that has returned from another host may have reused its tuples there.
    uint64_t vm_and_move_counter = 0;
    uint64_t remote_address_and_ports = 0;

    bool operator==(const Key&) const = default;
  };
  struct alignas(64) Entry {
    Key key;
    int64_t last_use_ns = 0;  // 0 if the entry is free.
    Connection connection;
  };
  static_assert(sizeof(Entry) == 64);
  // Increment it with every change of Entry, Connection or the hash.
  static constexpr int kFormatVersion = 2;

  // `entries` are zeroed or from an earlier table, and must outlive this one. Their count is a
  // multiple of 8. Without any, the table allocates a few thousand.
  explicit ConnectionTable(std::span<Entry> entries);

  // Call it with every valid `packet` that `vm` sends or receives, before forwarding it.
  void TrackPacket(Time now, const wire::Attachment& vm, const packet::PacketView& packet,
                   packet::Direction direction);
  // A `flow` that is not in the table is ConnectionState::kUnknown.
  packet::ConnectionReport GetReport(const wire::Attachment& vm, const packet::FlowKey& flow) const;

 private:
  std::span<Entry> GetSet(const Key& key) const;
  Entry* FindEntry(const Key& key) const;

  std::vector<Entry> own_entries_;
  std::span<Entry> entries_;
};

}  // namespace shardnat::host
