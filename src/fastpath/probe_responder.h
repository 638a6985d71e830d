#pragma once

#include <algorithm>

#include "fastpath/table_reader.h"
#include "tunnel/bounded_loop.h"

namespace shardnat::fastpath {

// Turns the untrusted probe between `datagram` and `end` into its echo. It reports a stopped
// worker, so that routers prefer the other replica.
template <typename Memory>
Counter AnswerProbe(Memory& memory, ShardEntry& shard, uint64_t now_ns, uint8_t* datagram,
                    const uint8_t* end) {
  using tunnel::Probe;
  if (datagram + sizeof(Probe) > end) return Counter::kMalformedDatagram;
  const auto round = LoadUnaligned<tunnel::Round>(datagram + offsetof(Probe, round));
  tunnel::MacKey key;
  const uint64_t path =
      tunnel::GetRouterNumber(LoadUnaligned<tunnel::PathIndex>(datagram + offsetof(Probe, path)));
  if (path >= kMaxRouterCount || !tunnel::AuthenticateProbe(shard.keys, datagram, key)) {
    return Counter::kUnauthenticDatagram;
  }
  tunnel::StoreShared(tunnel::GetElement(shard.probed_rounds, path), round);

  uint64_t finished_time_ns = now_ns;
  uint64_t heartbeat_end_ns = UINT64_MAX;
#pragma GCC unroll 1
  for (uint32_t index = 0; index < kMaxWorkerCount; ++index) {
    if (index >= shard.settings.worker_count) break;
    const WorkerEntry& worker = shard.workers[index];
    heartbeat_end_ns = std::min(heartbeat_end_ns, tunnel::LoadShared(worker.heartbeat_end_ns));
    finished_time_ns = std::min(finished_time_ns, tunnel::LoadShared(worker.finished_time_ns));
  }
  const bool has_stopped_worker =
      now_ns >= heartbeat_end_ns ||
      (tunnel::LoadShared(shard.exit_marker[0]) & kProcessExitFlag) != 0;
  const uint64_t lag_us =
      std::min<uint64_t>((now_ns - finished_time_ns + 999) / 1000, Probe::kStoppedWorkerFlag - 1);

  std::array<tunnel::RoundReport, tunnel::kReportedRoundCount> reports{};
  tunnel::RunBoundedLoop(UINT16_MAX, [&](uint32_t index) {
    const auto* cpu = memory.template GetEntry<CpuEntry>(index);
    if (cpu == nullptr) return false;
    if (tunnel::LoadShared(cpu->has_counted_datagram)) {
      tunnel::GetElement(cpu->paths, path).AddToReports(round, reports);
    }
    return true;
  });
  StoreUnaligned<uint32_t>(datagram + offsetof(Probe, worker_lag_us),
                           lag_us | (has_stopped_worker ? Probe::kStoppedWorkerFlag : 0));
  StoreUnaligned(datagram + offsetof(Probe, rounds), reports);
  tunnel::SignAsEcho(key, datagram);
  return Counter::kProbeAnswered;
}

}  // namespace shardnat::fastpath
