#include "sim/router_kernel.h"

#include "fabric/incoming_paths.h"
#include "fabric/native_recorder.h"

namespace shardnat::sim {
namespace {

using fabric::Outcome;

constexpr uint32_t kCpuIndex = 0;

}  // namespace

RouterKernel::RouterKernel(const Options& options, const fabric::Settings& settings,
                           Endpoint endpoint, Worker& worker, Network& network)
    : endpoint_(endpoint),
      worker_(worker),
      network_(network),
      tables_(fabric::TableSet::Allocate(settings, arena_, /*cpu_count=*/1)),
      queue_(worker, options.kernel_queue_length,
             std::bind_front(&RouterKernel::PassRecords, this)) {}

bool RouterKernel::TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) {
  if (destination != endpoint_ || HasExpired()) return false;
  fabric::Verdict verdict;
  fabric::RouteFinder(*tables_.router, verdict)
      .RouteDatagram(source, datagram.data(), datagram.size(), datagram.data() + datagram.size());
  if (verdict.is_probe) {
    const Outcome outcome =
        AnswerProbe(*tables_.router, worker_.ReadClock().time_since_epoch().count(),
                    datagram.data(), datagram.data() + datagram.size());
    CountOutcome(tables_.cpus[kCpuIndex], outcome);
    if (outcome == Outcome::kProbeAnswered) {
      network_.SendDatagram(worker_.node(), endpoint_, source, datagram);
    }
    return true;
  }
  if (verdict.outcome == Outcome::kForwarded) {
    CountIncomingDatagram(*tables_.router, LoadUnaligned<tunnel::HopHeader>(datagram.data()));
  }
  return ApplyVerdict(verdict, Record::Type::kDatagram, source, datagram,
                      Bytes(datagram).last(verdict.body_size));
}

bool RouterKernel::TakePlainPacket(Bytes packet) {
  if (HasExpired()) return false;
  fabric::Verdict verdict;
  fabric::RouteFinder(*tables_.router, verdict)
      .RoutePlainPacket(packet.data(), packet.data() + packet.size());
  return ApplyVerdict(verdict, Record::Type::kPlainPacket, {}, packet,
                      packet.first(std::min<size_t>(verdict.body_size, packet.size())));
}

bool RouterKernel::HasExpired() const {
  return std::cmp_greater_equal(worker_.ReadClock().time_since_epoch().count(),
                                tables_.router->forwarding_end_ns);
}

bool RouterKernel::ApplyVerdict(fabric::Verdict& verdict, Record::Type type, Endpoint source,
                                Bytes input, Bytes body) {
  const Time now = worker_.ReadClock();
  if (verdict.outcome == Outcome::kForwarded) {
    fabric::RecordDatagram(tables_, kCpuIndex, now, body, verdict);
    if (verdict.wakes_worker) queue_.TryPush({});
    Network::Buffer datagram(sizeof(verdict.hop));
    StoreUnaligned(datagram.data(), verdict.hop);
    datagram.insert(datagram.end(), body.begin(), body.end());
    network_.SendDatagram(worker_.node(), {endpoint_.address, verdict.source_port},
                          {verdict.route.address, verdict.route.port}, datagram);
  } else if (verdict.outcome == Outcome::kPassedToWorker &&
             !queue_.TryPush({type, now, source, {input.begin(), input.end()}})) {
    verdict.outcome = Outcome::kWorkerQueueFull;
  }
  CountOutcome(tables_.cpus[kCpuIndex], verdict.outcome);
  return verdict.outcome != Outcome::kPassedToKernel;
}

void RouterKernel::PassRecords(Time now, std::span<const Record> records) {
  auto& core = dynamic_cast<fabric::Router&>(*worker_.core());
  for (const Record& record : records) {
    if (record.type == Record::Type::kDatagram) {
      core.ReceivePassedDatagram(now, record.arrival_time, record.source, record.bytes);
    } else if (record.type == Record::Type::kPlainPacket) {
      core.ReceivePlainPackets(now, record.arrival_time, std::array{Bytes(record.bytes)});
    }
  }
}

}  // namespace shardnat::sim
