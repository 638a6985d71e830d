#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>

#include "host/copy_store.h"
#include "host/host_config.h"
#include "host/host_status.h"
#include "tunnel/attachment_token.h"
#include "tunnel/datagram_batch.h"
#include "tunnel/next_hop_monitor.h"

namespace shardnat::host {

// Sends a host's datagrams through the best of its routers, and a failed router's unconfirmed
// packets again through the next. It uses one at a time, because each router in use costs 40
// probes/s.
class RouterPaths final : private tunnel::NextHopMonitor::Delegate {
 public:
  using DatagramPredicate = std::function<bool(Bytes datagram)>;

  // `config` must be valid, and `sender` must outlive the object. A copy for which
  // `is_copy_obsolete` returns true is not replayed.
  RouterPaths(const HostConfig& config, Random random, DatagramSender& sender,
              DatagramPredicate is_copy_obsolete);

  // `routers` is empty only on the BGP fabric, where datagrams go to the addresses of their slices.
  void SetRouters(std::span<const wire::RouterAddress> routers);
  // Any attachment has a probe key. Routers are sure to know only that of an accepted one.
  bool HasProbeKey() const { return probe_keys_[0].has_value(); }
  void SetProbeKey(const tunnel::AttachmentKeys& keys);
  void ClearProbeKeys() { probe_keys_ = {}; }

  // See tunnel::AppendAttachedDatagram().
  void SendDatagram(Time now, uint64_t flow_hash, tunnel::Type type, tunnel::AttachedHeader header,
                    const tunnel::MacKey& key, Bytes body);
  // Returns whether the untrusted `echo` is authentic.
  bool HandleEcho(Time now, Time arrival_time, const tunnel::Probe& echo);
  // Sends all output. Returns the time of the next call.
  Time Poll(Time now);

  // False while packets are lost or delayed before the router in use, or behind it.
  bool UsesBgpFabric() const { return slice_addresses_.has_value(); }
  bool HasHealthyRouter() const;
  wire::LinkSetStatus GetStatus() const;

 private:
  using NextHopId = tunnel::NextHopMonitor::NextHopId;

  struct Router {
    Endpoint endpoint;
    bool is_listed = true;  // Otherwise it is being removed.
    bool is_monitored = false;
    tunnel::NextHopState state;
    Time first_unanswered_time = kNever;  // Of the first probe since the last echo.
    tunnel::Round round = 0;
    std::array<uint16_t, 4> datagram_counts{};  // Of the last rounds, by their low bits.
    CopyStore copies;
    CopyStore startup_copies;  // From before the first echo of any router, all in round 0.

    uint16_t& GetDatagramCount(tunnel::Round recent_round) {
      return datagram_counts[recent_round % datagram_counts.size()];
    }
  };

  struct ProbeKey {
    tunnel::KeyId id{};
    tunnel::MacKey key;
  };

  void SelectRouter();
  // Returns the time of the next call.
  Time ResolveStartupCopies();
  void SendCopy(const CopyStore::Header& copy, Bytes datagram);

  void StartRound(NextHopId next_hop, tunnel::Round round) override;
  uint16_t CountDatagrams(NextHopId next_hop, tunnel::Round round) override;
  void SendProbe(NextHopId next_hop, tunnel::Round round) override;
  void HandleStateChange(NextHopId next_hop, tunnel::NextHopState previous_state) override;
  void ReplayDatagrams(const tunnel::NextHopMonitor::Replay& replay) override;

  const tunnel::PathIndex path_;
  const std::optional<tunnel::SliceAddresses> slice_addresses_;
  const Duration max_packet_age_;
  const size_t max_copy_byte_count_;  // For all routers together.
  DatagramSender& sender_;
  const DatagramPredicate is_copy_obsolete_;
  tunnel::NextHopMonitor monitor_;
  std::map<NextHopId, Router> routers_;
  NextHopId selected_router_ = 0;
  Time first_echo_time_ = kNever;  // Of any router.
  // The current key, and the one before it for the echoes that are under way.
  std::array<std::optional<ProbeKey>, 2> probe_keys_;
  tunnel::DatagramBatch batch_;
  Time now_ = Time::min();  // Of the latest call that has a time.
  Counters<wire::LinkCounter> counters_;
};

}  // namespace shardnat::host
