#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>

#include "host/host_config.h"
#include "host/host_status.h"
#include "host/packet_forwarder.h"
#include "tunnel/attachment_token.h"
#include "tunnel/datagram_batch.h"
#include "tunnel/next_hop_monitor.h"

namespace shardnat::host {

// Selects the best of a host's routers for its data path, and sends a failed router's unconfirmed
// packets again through the next. It uses one at a time, because each router in use costs 40
// probes/s.
class RouterPaths final : private tunnel::NextHopMonitor::Delegate {
 public:
  using DatagramPredicate = std::function<bool(Bytes datagram)>;

  // `config` must be valid, and the references and `copy_sources` must outlive the object. A copy
  // for which `is_copy_obsolete` returns true is not replayed.
  RouterPaths(const HostConfig& config, Random random, HostEntry& host, DatagramSender& sender,
              std::vector<CopySource*> copy_sources, DatagramPredicate is_copy_obsolete);

  // `routers` is empty only on the BGP fabric, where datagrams go to the addresses of their slices.
  void SetRouters(std::span<const wire::RouterAddress> routers);
  // Any attachment has a probe key. Routers are sure to know only that of an accepted one.
  bool HasProbeKey() const { return probe_keys_[0].has_value(); }
  void SetProbeKey(const tunnel::AttachmentKeys& keys);
  void ClearProbeKeys() { probe_keys_ = {}; }

  // Sends a kHostMessage, of which it keeps no copy. See tunnel::AppendAttachedDatagram().
  void SendMessage(uint64_t path_hash, const tunnel::AttachedHeader& header,
                   const tunnel::MacKey& key, Bytes body);
  // Returns whether the untrusted `echo` is authentic.
  bool HandleEcho(Time now, Time arrival_time, const tunnel::Probe& echo);
  // Sends all output. Returns the time of the next call.
  Time Poll(Time now);

  bool UsesBgpFabric() const { return slice_addresses_.has_value(); }
  // False while packets are lost or delayed before the router in use, or behind it.
  bool HasHealthyRouter() const;
  wire::LinkSetStatus GetStatus() const;

 private:
  using NextHopId = tunnel::NextHopMonitor::NextHopId;

  struct Router {
    Endpoint endpoint;
    bool is_listed = true;  // Otherwise it is being removed.
    bool is_monitored = false;
    bool is_spare = false;  // Not among the candidates for the selection.
    tunnel::NextHopState state;
    Time first_unanswered_time = kNever;  // Of the first probe since the last echo.
  };

  struct ProbeKey {
    tunnel::KeyId id{};
    tunnel::MacKey key;
  };

  RouterRounds& GetRounds(NextHopId router) { return host_.routers.at(router); }
  void SelectRouter();
  // Returns the time of the next call.
  Time ResolveStartupCopies();
  // See CopySource::VisitCopies().
  void SendCopies(NextHopId router, std::optional<tunnel::Round> round, Time start_time);
  void SendCopy(Time send_time, Bytes datagram);

  void StartRound(NextHopId next_hop, tunnel::Round round) override;
  uint16_t CountDatagrams(NextHopId next_hop, tunnel::Round round) override;
  void SendProbe(NextHopId next_hop, tunnel::Round round) override;
  void HandleStateChange(NextHopId next_hop, tunnel::NextHopState previous_state) override;
  void ReplayDatagrams(const tunnel::NextHopMonitor::Replay& replay) override;

  const tunnel::PathIndex path_;
  const std::optional<tunnel::SliceAddresses> slice_addresses_;
  const Duration max_packet_age_;
  HostEntry& host_;
  DatagramSender& sender_;
  const std::vector<CopySource*> copy_sources_;
  const DatagramPredicate is_copy_obsolete_;
  tunnel::NextHopMonitor monitor_;
  std::map<NextHopId, Router> routers_;
  NextHopId selected_router_ = 0;
  Time first_echo_time_ = kNever;  // Of any router.
  bool has_startup_copies_ = true;
  // The current key, and the one before it for the echoes that are under way.
  std::array<std::optional<ProbeKey>, 2> probe_keys_;
  tunnel::DatagramBatch batch_;
  Time now_ = Time::min();  // Of the latest call that has a time.
  Counters<wire::LinkCounter> counters_;
};

}  // namespace shardnat::host
