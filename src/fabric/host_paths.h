#pragma once

// The receiving end of the paths from hosts. BPF programs include this. `Memory` has
// `CpuEntry* GetCpu(uint32_t index)`, which returns null past the last.

#include "fabric/tables.h"
#include "tunnel/host_probe_key.h"

namespace shardnat::fabric {

// Confirms to its host a datagram that the router has forwarded, or will forward.
inline void CountHostDatagram(const RouterEntry& router, CpuEntry& cpu,
                              const tunnel::HopHeader& hop) {
  const uint64_t path = ToNumber(hop.path);
  if (path < kMaxHostPathCount &&
      tunnel::IsCurrentRound(hop.round,
                             tunnel::LoadShared(tunnel::GetElement(router.probed_rounds, path)))) {
    tunnel::GetElement(cpu.host_paths, path).CountDatagram(hop, /*is_left_to_worker=*/false);
  }
}

inline bool FindProbeKey(const RouterEntry& router, tunnel::KeyId id, ProbeKey& key) {
#pragma GCC unroll 1
  for (const tunnel::Versioned<ProbeKey>& entry : router.probe_keys) {
    if (entry.TryRead(key) && key.is_valid && key.id == id) return true;
  }
  return false;
}

// Turns a host's untrusted probe between `datagram` and `end` into its echo. A router that cannot
// fail over does not answer, so that hosts prefer the others.
template <typename Memory>
Outcome AnswerHostProbe(Memory& memory, RouterEntry& router, uint64_t now_ns, uint8_t* datagram,
                        const uint8_t* end) {
  using tunnel::Probe;
  if (datagram + sizeof(Probe) > end) return Outcome::kMalformedDatagram;
  const auto path = LoadUnaligned<tunnel::PathIndex>(datagram + offsetof(Probe, path));
  ProbeKey cluster_key;
  if (tunnel::Type{datagram[offsetof(Probe, type)]} != tunnel::Type::kProbe ||
      !FindProbeKey(router, LoadUnaligned<tunnel::KeyId>(datagram + offsetof(Probe, key_id)),
                    cluster_key)) {
    return Outcome::kUnauthenticProbe;
  }
  const tunnel::MacKey key = tunnel::DeriveHostProbeKey(cluster_key.key, path);
  if (LoadUnaligned<tunnel::Mac>(datagram + offsetof(Probe, mac)) !=
      tunnel::ComputeProbeMac(key, datagram)) {
    return Outcome::kUnauthenticProbe;
  }
  const uint64_t path_index = ToNumber(path);
  if (path_index >= kMaxHostPathCount) return Outcome::kProbeIgnored;
  const auto round = LoadUnaligned<tunnel::Round>(datagram + offsetof(Probe, round));
  tunnel::StoreShared(tunnel::GetElement(router.probed_rounds, path_index), round);
  if (now_ns >= tunnel::LoadShared(router.readiness_end_ns)) return Outcome::kProbeIgnored;

  std::array<tunnel::RoundReport, tunnel::kReportedRoundCount> reports{};
#pragma GCC unroll 1
  for (uint32_t index = 0; index <= kMaxCpuCount; ++index) {
    const CpuEntry* cpu = memory.GetCpu(index);
    if (cpu == nullptr) break;
    tunnel::GetElement(cpu->host_paths, path_index).AddToReports(round, reports);
  }
  StoreUnaligned<uint32_t>(datagram + offsetof(Probe, worker_lag_us), 0);
  StoreUnaligned(datagram + offsetof(Probe, rounds), reports);
  tunnel::SignAsEcho(key, datagram);
  return Outcome::kProbeAnswered;
}

}  // namespace shardnat::fabric
