#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/counters.h"
#include "base/node_core.h"
#include "base/random.h"
#include "wire/ack_tracker.h"
#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/link_status.h"
#include "wire/process_heartbeat.h"
#include "wire/replay_monitor.h"
#include "wire/worker_monitor.h"

namespace shardnat::wire {

class Link;
class LinkHandler;

struct LinkSetConfig {
  PeerId self;
  Incarnation incarnation = 0;  // Reported to peers. Only shards need one.
  KeyRing keys;                 // Node keys if IsEdge(self.kind), otherwise cluster keys.
  LinkSettings settings;
  ProcessHeartbeat* process_heartbeat = nullptr;  // Optional. Must outlive the set.
};

using TrainBuffer = std::array<uint8_t, DatagramTrain::kMaxByteCount>;

// The state that a LinkSet shares with its links.
struct LinkContext {
  // The long-term keys that authenticate a handshake with `peer`.
  KeyRing GetHandshakeKeys(PeerId peer) const {
    return IsEdge(peer.kind) ? DeriveNodeKeys(config.keys, peer.kind, peer.node) : config.keys;
  }

  // Sends one datagram at once.
  void SendDatagram(Endpoint destination, SocketIndex socket, Bytes bytes) {
    const DatagramTrain train{destination, socket, static_cast<uint16_t>(bytes.size()), bytes};
    sender.Send({&train, 1});
    counters.Add(LinkCounter::kDatagramsSent);
  }

  void RecordPacketLoss(PeerKind sender) { last_loss_times[ToNumber(sender)] = now; }

  LinkSetConfig config;
  Random random;
  DatagramSender& sender;
  EventSink& events;
  LinkHandler& handler;
  WorkerMonitor monitor{config.settings};
  Time now{};
  OutputProgress output_progress{};
  ReplayHistory replay_history{};
  Counters<LinkCounter> counters{};
  Counters<LinkDrop> drops{};
  // By the PeerKind of the sender.
  std::array<Time, 4> last_loss_times{Time::min(), Time::min(), Time::min(), Time::min()};
  std::vector<Link*> links_to_flush{};
  std::vector<std::unique_ptr<TrainBuffer>> free_buffers{};
  std::vector<uint8_t> dropped_frame{};  // What Link::AppendFrame() returns for a dropped frame.
};

}  // namespace shardnat::wire
