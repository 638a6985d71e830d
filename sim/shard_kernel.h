#pragma once

#include <memory>

#include "shard/shard_worker.h"
#include "sim/kernel.h"
#include "sim/options.h"
#include "sim/uplink.h"

namespace shardnat::sim {

// The tables of one run of a shard, and the XDP program that translates from them.
class ShardKernel final : public Kernel {
 public:
  // `workers` are the shard's. The references must outlive the kernel.
  ShardKernel(const Options& options, Incarnation incarnation, Random random,
              std::span<const std::unique_ptr<Worker>> workers, Network& network,
              PacketSink& internet);

  shard::DataPathServices GetServices() { return {tables_, &uplink_}; }
  bool TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) override;
  bool ReadLastInput(int worker_index, Time now, InputState input_state) override;

 private:
  struct Record {
    Time arrival_time;
    Network::Buffer datagram;
  };

  bool TryQueueFirstPacket(int worker_index, Record record);
  static void PassRecords(Worker& worker, Time now, std::span<const Record> records);
  void SendDelivery(const fastpath::Verdict& verdict, Bytes packet);

  const std::span<const std::unique_ptr<Worker>> workers_;
  const size_t queue_length_;
  const Worker& first_worker_;  // All workers have the machine's clock.
  Network& network_;
  Uplink uplink_;
  nat::Arena arena_;
  const fastpath::TableSet tables_;
  // It shares the counters of worker 0, which is safe on one thread.
  fastpath::NativeFastPath program_{tables_, 0};
  std::deque<KernelQueue<Record>> queues_;               // By worker index.
  std::vector<std::deque<Record>> first_packet_queues_;  // Likewise.
};

}  // namespace shardnat::sim
