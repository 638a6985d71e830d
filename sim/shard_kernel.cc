#include "sim/shard_kernel.h"

#include "wire/records.h"

namespace shardnat::sim {
namespace {

using fastpath::Counter;

fastpath::Config MakeTableConfig(const Options& options, Node shard, Incarnation incarnation) {
  return {.shard = shard.ToShardId(),
          .incarnation = incarnation,
          .worker_count = static_cast<uint32_t>(options.shard_worker_count),
          .session_capacity = options.fast_path_session_capacity,
          .vm_capacity = 1 << 16,
          .slice_capacity = 1024,
          .tunnel_mtu = options.shard.slice.nat.tunnel_mtu,
          .max_packet_age = options.shard.link.max_packet_age,
          .worker_packet_rate = options.worker_packet_rate};
}

}  // namespace

ShardKernel::ShardKernel(const Options& options, Incarnation incarnation, Random random,
                         std::span<const std::unique_ptr<Worker>> workers, Network& network,
                         PacketSink& internet)
    : workers_(workers),
      queue_length_(options.kernel_queue_length),
      first_worker_(*workers.front()),
      network_(network),
      uplink_(first_worker_.node(), network, internet),
      tables_(fastpath::TableSet::Allocate(
          MakeTableConfig(options, first_worker_.node(), incarnation), random, arena_)),
      first_packet_queues_(workers.size()) {
  for (const auto& worker : workers) {
    queues_.emplace_back(*worker, options.kernel_queue_length,
                         std::bind_front(&PassRecords, std::ref(*worker)));
  }
}

bool ShardKernel::TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) {
  const Time now = first_worker_.ReadClock();
  if (first_worker_.core() == nullptr) tables_.shard().exit_marker[0] = fastpath::kProcessExitFlag;
  const fastpath::Verdict verdict = program_.ProcessDatagram(now, datagram);
  KernelQueue<Record>& queue = queues_.at(verdict.worker_index);
  const Bytes bytes = datagram;
  switch (verdict.outcome) {
    case Counter::kOutboundTranslated:
      uplink_.WritePacket(bytes.subspan(sizeof(tunnel::AttachedHeader), verdict.packet_size));
      break;
    case Counter::kInboundTranslated:
    case Counter::kDeliveryRelayed:
      SendDelivery(verdict, bytes.subspan(verdict.GetPacketOffset(), verdict.packet_size));
      break;
    case Counter::kProbeAnswered:
      network_.SendDatagram(first_worker_.node(), destination, source,
                            bytes.first(sizeof(tunnel::Probe)));
      break;
    case Counter::kPassedToWorker:
      if (verdict.has_credit ? TryQueueFirstPacket(verdict.worker_index, {now, std::move(datagram)})
                             : queue.TryPush({now, std::move(datagram)})) {
        break;
      }
      CountOutcome(
          tables_.GetTable<fastpath::CpuEntry>().front(),
          verdict.has_credit ? RefuseFirstPacket(tables_, verdict) : Counter::kWorkerQueueFull);
      break;
    default:
      break;
  }
  return verdict.outcome != Counter::kPassedToKernel;
}

bool ShardKernel::TryQueueFirstPacket(int worker_index, Record record) {
  Worker& worker = *workers_[worker_index];
  std::deque<Record>& queue = first_packet_queues_.at(worker_index);
  // See KernelQueue::TryPush().
  if ((worker.core() == nullptr || worker.IsPaused()) && queue.size() >= queue_length_)
    return false;
  queue.push_back(std::move(record));
  worker.Wake();
  return true;
}

bool ShardKernel::ReadLastInput(int worker_index, Time now, InputState input_state) {
  auto& core = dynamic_cast<shard::ShardWorker&>(*workers_[worker_index]->core());
  std::deque<Record>& queue = first_packet_queues_.at(worker_index);
  return core.ReadFirstPackets(now, input_state, [&](size_t max_count) {
    size_t count = 0;
    for (; count < max_count && !queue.empty(); ++count, queue.pop_front()) {
      core.ReceiveFromFastPath(now, [&](Time, shard::DataPath& path) {
        path.HandleFirstPacket(now, queue.front().arrival_time, queue.front().datagram);
      });
    }
    return count;
  });
}

void ShardKernel::SendDelivery(const fastpath::Verdict& verdict, Bytes packet) {
  const Bytes header = wire::EncodeRecord(verdict.delivery);
  Network::Buffer datagram(header.begin(), header.end());
  datagram.insert(datagram.end(), packet.begin(), packet.end());
  network_.SendDatagram(
      first_worker_.node(),
      GetWorkerEndpoint(first_worker_.base_endpoint(), verdict.worker_index, SocketIndex::kPrimary),
      verdict.delivery_destination, datagram);
}

void ShardKernel::PassRecords(Worker& worker, Time now, std::span<const Record> records) {
  auto& core = dynamic_cast<shard::ShardWorker&>(*worker.core());
  core.ReceiveFromFastPath(now, [&](Time, shard::DataPath& path) {
    for (const Record& record : records) {
      path.HandleDatagram(now, record.arrival_time, record.datagram);
    }
  });
}

}  // namespace shardnat::sim
