#pragma once

#include "absl/container/btree_map.h"
#include "router/vm_directory.h"

namespace shardnat::router {

// Pulls the directory logs of peer router workers, and serves the local one. A server keeps no
// state for its clients, and a client has one request outstanding for each peer.
class DirectoryExchange {
 public:
  // `directory` must outlive this object.
  explicit DirectoryExchange(VmDirectory& directory) : directory_(directory) {}

  // Must be called whenever the link to a peer router worker changes.
  void HandleLinkChange(Time now, wire::Link& peer);
  void HandleRequest(wire::Link& peer, Bytes request) const;
  void HandleReply(Time now, wire::Link& peer, Bytes reply);
  // Returns the time of the next call.
  Time RunTimers(Time now);

 private:
  struct Cursor {
    wire::Link* peer = nullptr;
    uint64_t applied_sequence = 0;
    uint64_t last_sequence = 0;  // As the peer has published.
  };

  void RequestRecords(Time now, const Cursor& cursor);

  VmDirectory& directory_;
  absl::btree_map<wire::PeerId, Cursor> cursors_;
  Time retry_time_ = kNever;
};

}  // namespace shardnat::router
