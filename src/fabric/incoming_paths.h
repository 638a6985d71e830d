#pragma once

// The receiving end of the paths from hosts and other routers. BPF programs include this.

#include "fabric/tables.h"

namespace shardnat::fabric {

// Confirms to its sender a datagram that the router has forwarded, or will forward.
inline void CountIncomingDatagram(RouterEntry& router, const tunnel::HopHeader& hop) {
  IncomingPath& path = tunnel::GetElement(router.incoming_paths, ToNumber(hop.path));
  if (hop.path != tunnel::kNoPath &&
      tunnel::IsCurrentRound(hop.round, tunnel::LoadShared(path.probed_round))) {
    path.counters.CountDatagramAtomically(hop.round);
  }
}

// Turns the untrusted probe between `datagram` and `end` into its echo.
inline Outcome AnswerProbe(RouterEntry& router, uint64_t now_ns, uint8_t* datagram,
                           const uint8_t* end) {
  using tunnel::Probe;
  if (datagram + sizeof(Probe) > end) return Outcome::kMalformedDatagram;
  tunnel::MacKey key;
  if (!tunnel::AuthenticateProbe(router.keys, datagram, key)) return Outcome::kUnauthenticProbe;
  IncomingPath& path = tunnel::GetElement(
      router.incoming_paths, LoadUnaligned<uint16_t>(datagram + offsetof(Probe, path)));
  const auto round = LoadUnaligned<tunnel::Round>(datagram + offsetof(Probe, round));
  tunnel::StoreShared(path.probed_round, round);
  if (now_ns >= tunnel::LoadShared(router.heartbeat_end_ns)) return Outcome::kProbeIgnored;

  std::array<tunnel::RoundReport, tunnel::kReportedRoundCount> reports{};
  path.counters.AddToReports(round, reports);
  StoreUnaligned(datagram + offsetof(Probe, rounds), reports);
  datagram[offsetof(Probe, impairment)] = tunnel::LoadShared(router.impairment);
  StoreUnaligned(datagram + offsetof(Probe, route_count), tunnel::LoadShared(router.route_count));
  tunnel::SignAsEcho(key, datagram);
  return Outcome::kProbeAnswered;
}

}  // namespace shardnat::fabric
